# A block was served although two replicas were known to differ in it

**Found by** a model tester, on real processes, with the [outvoted intact replica](copy-outvoted-intact-replica.md). After that fix the intact replica was kept, but the guest
went on reading the primary's wrong block, whose CRC32C was valid. A partial write would also have copied the rest of that block to every member.

**Cause.** A failed comparison ended a session or named a replica. Nothing on the read path knew about it.

**Fix.** The config has a list of disputes: regions in which a comparison of all data has found a difference, with the replicas on each side.

- The primary adds a dispute at once, and repeats `SetDisputes` until the controller has stored it. It thus outlasts failovers and restarts.
- Lower stamps or an independent majority decide a dispute, and only replicas outside the majority are then excluded. In an undecided one, every replica is.
- An excluded replica treats the region as unreadable for guest reads, partial writes and snapshot reads, and no clone starts from it. No such read is hedged.
- A former member in an undecided dispute is kept until its server is drained or removed. The minority of a decided one returns only through a proof of all data.
- The primary compares the regions again every 2 s. A dispute ends once those of its replicas that the volume still has agree.

The same reading showed that a replacement counted as independent after any catch-up of its own. It now stays a copy.

**Cost.** An undecided region of 1 MiB fails with EIO until an operator acts, even if the primary is right, and even for blocks that were written since.
Beyond 64 disputes, ranges are merged and include intact regions. The config has a new field, so the controller's format and the gateway's reload state changed.

**Remains.** The wrong block is read and copied before the first comparison. With CRC32C as the stored checksum, no protocol prevents that within the other promises:

- A block with a valid checksum differs from an intact one only in a comparison with another replica. Preventing the read would take two disk reads for each guest read.
  A longer checksum would only lower the probability.
- While no backup is reachable, the primary's state is the same whether its block is right or wrong. To promote no wrong copy, it would have to promote none,
  and a volume would stay unavailable after the loss of both backups.

A second model fixer checked this argument. It holds for the stored format: the primary's state in the test is exactly that after a guest's write of the wrong block, which
must be promoted. It understates the longer checksum, though. A cryptographic hash per block would be a fix in practice, and would make the test pass. It needs new formats of the
block table, the WAL and each payload, would not cover existing blocks, and was not attempted.

A dispute could also be [forgotten](failover-forgot-dispute.md), and a session [found only its first difference](session-found-only-first-difference.md).

**Tests.** The simulator's `disputes`, and the controller's `count_replacement_as_copy_after_its_catch_up`. `promote_no_unwitnessed_copy_of_wrong_primary` remains an expected failure.
