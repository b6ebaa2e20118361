# A catch-up dropped a saved write that preceded the primary's history

**Found by** the simulator (seed 10055889 at commit 6051b7c), and traced by a model fixer. A backup flushed a write, crashed before it learned of the commit, and was
evicted. The sole member restarted with a damaged table page. No repair succeeded, and a snapshot stayed unreadable.

**Cause.** After a restart, a primary's history starts at its applied position, here LSN 75. The backup's log ended at LSN 70 of the same epoch. It found no common
LSN, so the start of its catch-up dropped the only intact copy of that write.

**Fix.** A former member also applies the records that precede the first position of the history and have its epoch. One primary has sequenced them all.

**Cost.** None.

After a second restart, the history started in a later epoch than the write. That needed [a stored history](restart-lost-epoch-history.md).

**Test.** The scenario `keep_saved_write_after_a_restart_of_the_sole_member`.
