# One unapplied snapshot operation blocked all snapshot reads of a lone replica

**Found by** a model, by reading. Simulator scenarios confirmed it.

**Symptom.** All servers crashed during a snapshot's creation, deletion or rollback, and one returned. Reads of an older, unrelated snapshot hung.

**Cause.** The [earlier fix](snapshot-read-on-restarted-replica.md) required that the unapplied records leave the whole catalog unchanged.

**Fix.** A restarted replica serves each applied snapshot that no unapplied record deletes. Its disk may be ahead of its applied LSN, but no other record frees or
overwrites a version that the snapshot reads. The store's crash property now reads those snapshots before it applies the recovered log. There is no cost.

**Remaining wait.** A snapshot whose own creation is unapplied still needs a second replica. That record may be uncommitted, and a later primary may have created the
snapshot with other content.

**Tests.** The simulator's `lone_replicas` scenarios, and `keep_durable_entries_and_snapshots_across_crashes_and_full_disks`.
