# A serving volume was called unavailable

**Found by** a model tester, in 4 of 4 runs.

**Symptom.** Both backups had lost only their links to the controllers. The guest kept writing, but `status` said that the volume serves no I/O, and `recovery resume` that it stays unavailable.

**Cause.** Health counted only the members on servers that reach the controllers, although the primary reports each backup that it cannot reach.

**Fix.** If an online primary has not reported a backup for ten failure timeouts after the controllers lost it, the volume is `degraded`. An idle primary needs up to five to notice a silent backup,
and until then the pessimistic answer is the safe one. The volume still counts as at risk, because no failover is possible.

**Remains.** If the controllers cannot reach the primary either, they cannot tell a serving volume from a dead one, and call it unavailable.

**Test.** `trust_the_primary_about_backups_that_have_lost_only_the_controllers`.
