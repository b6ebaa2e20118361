# Attachments fill the WAL of an exhausted disk

**Found by** a model tester, on real processes. Another program had taken all free space of two or three servers, and trims had filled seven eighths of their
WALs of 8 MiB. After 83 to 87 readers had connected and disconnected, the next one's read hung. Freeing space ends the wait, and no data is lost.

**Cause.** Each attachment writes headers and an `Attach` record, and its stream opens once that record is saved. No checkpoint can release the WAL, so
[the reserved eighth](trims-filled-the-wal.md) runs out.

**Open.** No fix was implemented. The record fences the previous gateway at every later primary, so omitting it would trade a stall for a possible wrong answer.
Fewer headers or a larger reserve would only raise the number of attachments. A fix needs checkpoints that take no free space.

A second fixer examined two more designs, by reading, and built neither.

- **Logging `Attach` only before the stream's first write, while a WAL is exhausted.** The config would still fence the previous gateway. But a controller recovery restores a token unless a replica's log has a later
  generation, so it could restore a writer that a reader has already replaced. The headers and controller positions would still fill the WAL, and the next election would hang instead.
- **A preallocated file that is released for checkpoints.** The program that took the reserve takes that space too. And a checkpoint needs room for all acknowledged writes in the WAL, not only for its index, so
  the file would have to be as large as the WAL, on every disk.

**Cost.** None.

**Test.** The scenario `read_after_many_attachments_on_exhausted_disks` is an expected failure.
