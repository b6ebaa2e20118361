# One slow backup delays every read during a checksum conversion (open)

**Found by** a model tester, on real processes: 71 reads in 60 s, against 85,996 with the same slow disk after the conversion. A hung disk is evicted as usual.

**Cause.** The [cross-check](stale-block-read-during-conversion.md) of an unconverted block waits for every member whose server answers pings. Its reads count for no detector of slow servers.

**Why it stays.** A model fixer considered two fixes, and built neither.

- Ignoring a late member would serve a stale block that two members share, as after a rebuild by an earlier release, although the third one is about to contradict it.
- Reporting these reads to the detector starts a move. That ends only after a comparison of all data, which reads the same slow disk, so the guest would gain little.

Stopping the slow server ends the delay.

**Test.** `read_unconverted_block_beside_slow_backup` is an expected failure.
