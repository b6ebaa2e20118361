# An interrupted `replica export` left a truncated image under its final name

**Found by** a model tester, on release 0.1.0, with SIGINT.

**Cause.** The command wrote to the output directly, and handled no signal.

**Fix.** It writes to a `.tervol-export-*` directory and renames the complete image. SIGINT, SIGTERM and SIGHUP remove that directory; other
signals leave it.

**Cost.** None is known; nothing was measured.

**Test.** `leftovers::leave_no_partial_image_of_killed_replica_export` in the deployment tests.
