# A server was safe to stop beside a member on a full disk

**Found by** a model tester, on a build of 0.3.1. Release 0.3.0 has the same check.

**How it showed.** One backup's disk was full, and the volume was idle, so that member was still in sync. `server maintenance` of another member
reported that it was safe to stop. After the stop, the guest's writes failed with ENOSPC.

**Cause.** `find_stop_blocker` counted the remaining members that are in sync, not those that can save a write.

**Fix.** The stop is blocked if fewer than two remaining members accept writes. A volume that is out of space already blocks nothing: the plain rule
would have refused every restart in a full cluster, including one that adds space.

**Cost.** `server maintenance` and `server restart` wait until the full server has space or has lost that replica.

**Test.** `block_stop_that_leaves_writes_to_a_full_disk`.
