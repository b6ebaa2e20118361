# `server restart` failed when a deleted volume was purged meanwhile

**Found by** a model tester, as a regression that was never released.

**Cause.** The command queried each volume that had left the server, and the name `NAME~ID` of a deleted one is invalid in a request.

**Fix.** It skips those names.

**Cost.** None.

**Test.** `query_no_deleted_volume_that_has_left_the_server`.
