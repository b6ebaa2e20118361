# A survivor that crashes just after `--confirm` needs a second recovery (open)

**Found by** a model tester, on real processes, with a crash 20 ms after the start of the recovery's epoch. After 60 ms, the volume healed.

**Cause.** The survivor's index is damaged, so a clone of it takes the recovery's records. They are durable before the rewrite of that index. After a crash the replica is quarantined again, with a position
that the plan has not accepted, so it surrenders its vote. A second recovery loses nothing more.

**Why it stays.** A model fixer considered two fixes, and built neither.

- Accepting that position is unsafe: the next start can read other frames of the damaged index than the plan has inspected.
- Rewriting the index before the first record leaves, after a crash, a replica that is not quarantined and still lists the snapshots whose content it has dropped. A later plan could keep them.

**Test.** `heal_after_crash_of_survivor_with_damaged_index` is an expected failure.
