# A member that restarts without an eviction does not read its blocks (kept until 0.4.0)

**Found by** a model tester, with the controllers paused during the restart of a backup that had a damaged block.

**Cause.** Only a replica that has left the in-sync set is read before it counts again. One that returns within the failure timeout, or while no controller answers, never leaves it.
The README had promised that read after every restart; the [guarantees](../../docs/guarantees.md) promise it for rebuilds and catch-ups.

**Why it stays.** Its damage is that of any running member: a checksum detects it, and a read or the scrub repairs it. Evicting the member would leave two copies of *all* blocks for the hours that the read takes,
to avoid two copies of one. After a power loss all members have restarted, so none could stay. Nothing was built.

**Test.** `scrub_end_of_replica_despite_frequent_restarts` shows that the scrub repairs such a member, however often it restarts.

**Since cluster version 8,** it stays a member and is [verified in the background](../verification-after-start.md).
