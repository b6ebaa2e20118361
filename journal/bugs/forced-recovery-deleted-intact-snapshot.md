# A forced recovery deleted a snapshot that no primary had replaced

**Found by** a model fixer, from reading.

**How it showed.** The survivor had a saved snapshot, but not its commit. After any later epoch, such as the jump of a cold start, the plan listed the snapshot as damaged.

**Cause.** A later epoch counted as a primary that had taken the snapshot again, although that needs a creation that was still pending.

**Fix.** From cluster version 7, a snapshot records the epoch that has reported it as saved. A log with a record of that epoch or a later one has exactly that snapshot.

**Cost.** One field per snapshot. An earlier snapshot gets it at its volume's next snapshot operation.

**Test.** `keep_uncommitted_snapshot_of_survivor_that_has_its_epoch`.
