# A learner's crash damaged blocks that it had held intact

**Found by** the simulator, whose checker then excused it, and later by a model tester on real processes.

**Symptom.** All servers were killed during a catch-up, and only the learner returned. Its forced recovery zeroed 54 blocks, which should have had their old or
their new content.

**Cause.** The base lane bypasses the WAL, but it overwrote old versions in place, as a logged write does. After a crash, the last checkpoint had the old
checksum for the new data. Hole punching had the same mistake: it assumed that a recovery repeats whatever made a version dead.

**Fix.** A merged version never takes the address of the version that it supersedes. It gets a slot, or a new home if the merge supersedes at least 64 blocks of
the old one. No dead version of that region is punched until the next checkpoint is durable. The simulator's excuse is removed.

**Cost.** A catch-up holds both versions until its next checkpoint, and scattered changes fragment their regions. Neither was measured.

**Test.** `keep_superseded_versions_until_the_checkpoint_of_a_merge` in `tervol-storage`.
