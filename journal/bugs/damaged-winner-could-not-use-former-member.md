# A damaged election winner could not repair itself from an intact former member

**Found by** the simulator (seed 9327569 at commit b806e6e), and traced by a model fixer. A backup with a damaged table page, which nothing had read since its
start, won an election. One other member was behind its log. The second had just restarted, and counted as silent. Both were evicted 3 ms after the election.
Every catch-up ended with `SourceDamaged`, and a snapshot stayed unreadable.

**Causes.**

- Silence is measured per server, so the time before the election counted against a member that had just voted in it.
- That member held the current versions in log records that it did not know to be committed, so its repair replies were not usable. Only a session would have
  made it apply them, and the controller always admitted the other learner.

**Fix.** For one failure timeout after its election, a primary does not become the sole member by evicting a backup that can rejoin. A damaged primary sends its
history and commit LSN to the learners without a session. They apply their committed records and truncate those that the history contradicts.

**Failed attempt.** Admitting the learners in rotation passed the scenario too. But a session makes a replica incomplete, so a primary that stays unreadable would have
left no complete replica for a forced recovery.

**Cost.** If one backup is dead and the other needs a rebuild, I/O resumes up to one failure timeout later after an election. The node protocol has one more message.

**Remains.** A set still shrinks to a damaged primary if all its backups need a rebuild, because only a learner can have a session. Those backups receive no
records as members either, so the eviction loses no source of repairs. The scenario `heal_damaged_primary_whose_backups_all_need_a_rebuild` confirms that
for a damaged block and for damaged table pages, with no change to the code.

**Tests.** The scenarios `repair_sole_member_from_restarted_learner` and `keep_voter_that_was_silent_before_the_election`.
