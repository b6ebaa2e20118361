# Erasing the WAL after a purge

**Problem.** The manual offered `--purge` where data must go at once. A model tester found a purged block in all three WALs 60 s later. The ring overwrites a batch only after
another 256 MiB of writes, which an idle server never makes.

**Decision.** An entry that discards data requests an erasure, and so does every start but the first. The eraser waits a quarter of the checkpoint interval, and then for the regular checkpoints
that release all earlier entries. It overwrites the released bytes in the class of rebuild I/O, from the newest toward the head. No format changes.

| Option | Why not |
|---|---|
| Blank the volume's entries within their batches | A batch also holds other volumes' acknowledged records, and its rewrite can tear |
| Force all checkpoints at a purge | It saves at most 30 s, but each deletion would flush the dirty blocks of every other volume |
| Punch holes | The WAL's space must stay allocated, so that it accepts batches on a full disk |
| Erase all released bytes at all times | It doubles the WAL's writes under every moderate load |
| Erase only for `--purge` | A server does not know why its replica ends, and the volume of a moved replica can be purged later |
| Record a pending erasure in the manifest | It needs a new cluster version. The erasure after a start also covers the purges of earlier releases, and torn batches |

**Cost.** At most one WAL size per 7.5 s, and apart from the erasure after a start, never more than the guests have written. A WAL that turns within the delay needs no write. A batch waits only if the head reaches the one write
in flight, of at most 256 KiB. These are bounds from the code.

**Measured** by a model tester, with a development build on an overloaded machine, so only a stall would show. A guest wrote 500 blocks/s with fio for 75 s, in three alternating pairs. Its p99 was 12 to 13 ms and its maximum 62 to 115 ms with a
snapshot's deletion every 2 s, against 19 to 45 ms and 52 to 170 ms without. A purged marker had left all files after 11 s. Release 0.3.1 started from erased WALs without a report of damage, and every block verified.

**Two hazards, found by reading.** With zeros as the filler, a directory with two damaged manifest copies and no replica file would pass for unused, and be formatted. And if the last batch were erased too, a
start from two stale manifest copies would find no later batch, and take the erased range for the end of the log. So the filler is `0xff`, and an empty batch precedes each erasure.

**Regression.** That empty batch also followed every start. Each start of an old copy of a disk, without a controller, thus raised the WAL position by which the controller recognizes it as old.
A boot without batches now writes none: its manifest copies already record the end of the log (`keep_wal_position_through_starts_without_entries`).

**Tests.** `wal_erasure` in `tervol-storage`. Its four other tests fail without the eraser.
