# A primary executed a fenced gateway's queued writes

**Found by** a model tester. With both backups down, `volume detach --force` succeeded. After they had returned, 1 to 7 MiB of the fenced guest's writes followed a snapshot that was requested 5 s after the fence.

**Cause.** The primary authorized only arriving requests. Its queue of writes without an LSN ended only with the next `Open` or a rollback.

**Fix.** Before it sequences queued writes, the primary checks that its config still has their attachment. Otherwise it fences the stream and clears its queues. Writes that have an LSN precede every later snapshot.

**Cost.** One comparison for each batch of writes.

**Test.** The simulator's `drop_queued_writes_of_ended_attachment`.

The new rule also drops the queued write of the rollback's scenario, so the mutation `SkipRollbackFencing` now removes both.
