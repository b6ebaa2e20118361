# A refused import purged a retained rollback

**Found by** two model testers, on real processes. With 249 snapshots and one retained rollback, an import reported the volume as unchanged, but the rollback could no
longer be undone. In the same state, `snapshot undo-rollback` advised an option that it does not have.

**Cause.** The import compares the volume with its base through a temporary snapshot, which displaced the hidden one. An undo needs a free slot too.

**Fix.** The import is refused if it has no free slot for that comparison. The undo's error names the command that works without a slot.

**Remains.** A snapshot that another client takes between the count and the comparison can still cause the purge.

**Cost.** An import at the snapshot limit is refused until a snapshot is deleted.

**Test.** `keep_retained_rollback_at_the_snapshot_limit`.

**Superseded** by [one rule for last copies](../last-copy.md), which closes the remaining cases.
