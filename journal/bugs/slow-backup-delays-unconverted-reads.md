# One slow backup delays every read during a checksum conversion

**Found by** a model tester, on real processes: 71 reads in 60 s, against 85,996 with the same slow disk after the conversion. A hung disk is evicted as usual.

**Cause.** The [cross-check](stale-block-read-during-conversion.md) of an unconverted block waits for every member whose server answers pings. Its reads count for no detector of slow servers.

**Rejected.** A model fixer considered the first two of these fixes, and built neither.

- Ignoring a late member would serve a stale block that two members share, as after a rebuild by an earlier release, although the third one is about to contradict it.
- Reporting these reads to the detector starts a move. That ends only after a comparison of all data, which reads the same slow disk, so the guest would gain little.
- A second model fixer considered ignoring the slow member if the two others were never rebuilt, so that their copies are independent. Only the controllers know that, by the absence of a proof. A clone's members and those
  after a controller recovery have none either, so the rule would serve a shared stale block there. It was not built.

**Failed attempt.** A third model fixer built the first one: a read ended 20 ms after its start if one member had confirmed it. With the same stale block on the primary and the fast backup, the guest then read that block.
It was reverted, and `refuse_stale_block_that_only_a_slow_backup_contradicts` keeps that case.

**Fix.** The cross-checks are gone. [One comparison](../offline-conversion.md) precedes all I/O, so a slow disk delays the volume's start once, and no read.

**Test.** `read_unconverted_block_beside_slow_backup`.
