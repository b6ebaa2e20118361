# A sole member could not repair a damaged index frame from an evicted replica

**Found by** a model tester, from a simulator seed and then on real processes.

**Symptom.** Two evicted replicas had all blocks of the damaged group, but the volume stayed unavailable, and each session ended with `SourceDamaged`.

**Cause.** The regions of a lost frame had the highest possible stamp, so a peer that was behind by one write never counted as complete for them.

**Fix.** A group keeps the highest stamp that it had when its frame was written. A start takes it from the first summary in the index log, so no format changes.

**Cost.** 16 bytes of memory per group.

**Test.** `restore_a_damaged_frame_from_a_peer_that_is_behind`.
