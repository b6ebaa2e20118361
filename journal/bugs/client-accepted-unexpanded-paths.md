# The client configuration accepted paths that need a shell

A model tester wrote `~/nbd.sock`, and `volume uri` printed a path that cannot exist.

**Cause.** The client did not use the nodes' check of paths.

**Fix.** It does.

**Test.** `refuse_client_paths_that_need_a_shell`.
