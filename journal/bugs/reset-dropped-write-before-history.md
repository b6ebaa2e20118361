# A catch-up dropped a saved write that preceded the primary's history

**Found by** the simulator (seed 10055889 at commit 6051b7c), and traced by a model fixer. A backup flushed a write, crashed before it learned of the commit, and was
evicted. The sole member restarted with a damaged table page. No repair succeeded, and a snapshot stayed unreadable.

**Cause.** After a restart, a primary's history starts at its applied position, here LSN 75. The backup's log ended at LSN 70 of the same epoch. It found no common
LSN, so the start of its catch-up dropped the only intact copy of that write.

**Fix.** A former member also applies the records that precede the first position of the history and have its epoch. One primary has sequenced them all.

**Cost.** None.

**Remains.** If the history starts in a later epoch than the write, as after a second restart, no replica knows whether the write was committed, and it is still dropped.
Applying it could install a write that an election has discarded. A fix needs each replica to store the last LSN of its recent epochs, and was not attempted.

**Tests.** The scenario `keep_saved_write_after_a_restart_of_the_sole_member`. `keep_saved_write_after_two_restarts_of_the_sole_member` is an expected failure.
