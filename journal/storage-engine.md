# Storage engine

The engine has to hold 10 TiB per server with a stamp and a checksum for every 4 KiB block, and keep the latency of
durable appends low while a rebuild uses the same disk. `docs/development/disk-format.md` describes the result.

This file records the first layout. `block-layout.md` has the redesign for snapshots and single writes, which kept the WAL,
the deltas and the scheduling, but gave each version an address and made table pages copy-on-write.

## Layout: in place, with logged deltas

The per-block metadata of a full server is 30 GiB, so it cannot stay in memory. A throwaway prototype compared three
layouts on a 32-core VM with ext4. It emulated the metadata and cleaner I/O; amplification and memory are calculated.

| Layout | Random writes/s | Write amplification | Memory |
|---|---|---|---|
| In place, one table update per write, cold cache | 10k | 2.7 to 3, and a read | A bounded cache |
| In place, deltas logged and merged later (chosen) | 23k to 29k, without the merges | About 2.1 | About 100 MB per busy replica, and the cache |
| Log-structured | 41k to 44k at 80% full | 2.9 at 80% full, 5.4 at 90% | 10 to 13 GiB |

The log-structured layout is fastest, but needs too much memory and degrades as the disk fills.

## Scheduling

The prototype measured 2,000 open-loop appends/s beside other loads. Alone, their p99 was 0.33 ms.

| Other load | Append p99 | Consequence |
|---|---|---|
| Random direct writes at depth 4, and at depth 128 | 0.4 and 5.2 ms | Writeback runs at depth 4 until the WAL is half full |
| The same at depth 4, buffered | 6 ms | All I/O is direct |
| Bulk writes of 256 KiB at depth 1, and of 1 MiB at depth 16 | 0.4 to 0.6, and 46 to 49 ms | Background transfers are 256 KiB, two in flight for rebuilds |
| Unlinking 1 GiB, and paced 4 MiB hole punches | 54 to 59, and 2.4 ms | Files are emptied in 4 MiB steps before they are unlinked |
| None, but the WAL only fallocated | 0.45 ms | Formatting writes the whole WAL |

## Other decisions

- **Apply is logical.** It updates a dirty map and the delta index. Only checkpoints and merges write data, so rewrites
  coalesce. After a crash the disk can be ahead of the applied LSN; applying the recovered log repairs that.
- **Snapshots cost no copy on disk.** A read copies the pointers for its range, and a writer waits for older,
  overlapping reads. The plan was a second wait after each table write. Pinning the old page in memory made that
  unnecessary, and also keeps a read from seeing a half-written sector.
- **Checkpoints store unapplied records in the index log.** Appending them to the WAL again needs WAL space exactly when
  there is none. The cost is that records in flight are written once more per checkpoint.
- **A checkpoint names a ticket, not a WAL position.** An entry that waits for space has no position, and the checkpoint
  that frees the space must cover it.
- **The manifest lists each boot's WAL range.** Requiring boot generations not to decrease along the chain is not enough:
  the first batch after the tail has no predecessor, so a stale batch from behind a torn one could pass.
- **Only listed table pages are read.** Otherwise a zeroed page would look like an unwritten region and return zeros.

## Pacing the WAL

A round of checkpoints frees its space only at its end. First writes to a sparse file are much slower than WAL appends,
so an unpaced writer fills the ring and then waits for the whole round. Measured with 4 KiB random writes at depth 128
into a new 2 GiB volume, 5 s per run, alternating. Other jobs shared the machine and its disk (load average 15 to 72).

| Admission | Writes/s | Longest write |
|---|---|---|
| Series 1: unpaced | 12.1k, 8.8k, 8.1k | 5.0, 6.2, 6.6 s |
| Series 1: by progress, but free up to 9/16 of the ring | 11.4k, 14.6k, 12.7k | 2.2, 1.9, 2.1 s |
| Series 1: the same with an added allowance per second | 14.3k, 10.1k, 12.6k | 2.1, 2.5, 2.1 s |
| Series 2: unpaced | 6.4k, 4.8k, 5.7k | 0.2, 10.6, 0.15 s |
| Series 2: by progress, starting from the free allowance (chosen) | 8.6k, 8.8k, 8.3k | 0.10, 0.08, 0.15 s |

The first guess for the 2 s stall was the final flush, hence the allowance per second, which changed nothing. The cause
was the formula: the first round starts at a quarter of the ring, so writers used the free allowance at once and waited
until the paced limit had caught up. In the two fast unpaced runs, the busy disk kept the writer from filling the ring.
A later run of the chosen version had a longest write of 0.7 s.

## Measurements of the store alone

`cargo run --release -p tervol-storage --example store_benchmark -- /tmp 5`, uniform random writes to 2 GiB, on the same
VM. This is one run at load average 15, before the pacing fix.

| Workload | Rate | p50 | p99 | Event loop step, p99.9 |
|---|---|---|---|---|
| 1 MiB, depth 8 | 847 MiB/s | 7.7 ms | 23 ms | 1.5 ms |
| 4 KiB, depth 1 | 4.1k/s | 0.19 ms | 1.3 ms | 0.16 ms |
| 4 KiB, depth 128, overwrites | 48k/s | 1.3 ms | 5.3 ms | 1.2 ms |
| 4 KiB, open loop | 5k/s | 0.44 ms | 38 ms | 0.54 ms |
| The same beside unpaced merges and read-back at 404 MiB/s | 5k/s | 1.0 ms | 7.3 ms | 0.54 ms |

The last two rows show the noise: at load average 40 to 70, repeats of the last one had a p99 between 3 and 430 ms. That
hid any difference between 1, 2 and 4 WAL batches in flight, and between 256 KiB, 512 KiB and 8 MiB of background I/O,
so these constants still rest on the prototype's figures. On a disk that other processes saturate, the shallow queue
roughly halved the rebuild rate (28 to 93 against 115 to 134 MiB/s) and did not lower latency.

A busy-polling version of the benchmark reached only 705 writes/s at depth 1, with a p99 of 4 ms, probably because it
kept the kernel's completion worker off its core. Blocking on the ring descriptor removed that.

Not measured: table merges at full size, and preallocating sparse files in chunks.

## Do the tests notice?

Fifteen rules were removed one at a time: three waits for readers, five flushes, the merge rule and its equality,
truncation on replay, the witness scan, the boot generation in the salt, the WAL pin of a running checkpoint, and a
checkpoint's wait for earlier merges. Fourteen removals failed a test; the last got a new test, which fails without it.
`TERVOL_SEED_COUNT=1500 cargo test -p tervol-storage` runs more seeds, and passed.
