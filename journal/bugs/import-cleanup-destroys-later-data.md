# An import's steps and cleanup affected later volumes, imports and guests

**Found by** three model testers, on release 0.1.0.

**Symptoms.** An import that failed late deleted a newer volume of the same name, or rolled back a newer restore and its guest's writes. Of two
overlapping imports, one exited with 0 and the other undid it. A refused `--roll-back` discarded the volume's writes and reported it as
unchanged. After SIGINT, the transfer's threads attached again and wrote after the rollback. A client could write before the import's lock; the mark
for incomplete volumes had already closed that gap.

**Cause.** The command line composed an import of separate requests that named the volume and had no precondition: rollback, resize, snapshot,
forced detach and deletion.

**Fix.** The start, the completion and the abort are one command each (`state/import.rs`). The start requires the volume's ID and the import's own
attachment, and the other two require its token. The mark is cleared with the report of the import's snapshot, so no abort can follow that snapshot.
The transfer's connections name their attachment generation, and the gateway refuses any other.

**Cost.** An incremental import attaches twice, and an incomplete volume cannot be resized.

**Rejected.** Marking the volume before the comparison with its base is simpler, but a kill would then lock a volume that holds a guest's writes.
Letting "Already imported" roll back would discard such writes at each repetition.

**Tests.** `imports` in the controller's core tests; `transfers::keep_later_volume_when_import_fails`, `keep_later_restore_when_import_fails`
and `keep_writes_when_import_is_refused` in the deployment tests.
