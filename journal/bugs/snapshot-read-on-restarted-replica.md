# The only running replica served no snapshot after its restart

**Found by** two model testers.

**Symptom.** All servers were killed under writes, and one returned. Reads of an older snapshot hung, although that replica was in sync.

**Cause.** A replica was unreadable until it had applied its recovered log, which needs a primary.

**Fix.** It serves snapshots meanwhile, unless the unapplied records change its catalog of snapshots. In that case reads still wait for a second replica.

**Cost.** None is known; nothing was measured.

**Test.** `read_snapshot_from_only_restarted_replica`.
