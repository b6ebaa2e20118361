# Write path

At 0fa271a, Zipf writes were 4.0 times Ceph's (target 6), a write cost 1/19.6 of its CPU time (target 1/20), and only
aligned whole regions were written once. `docs/performance.md` has the final comparison.

Unless a table says otherwise, figures are alternating runs of 3 to 6 s on 8-core virtual machines that held the whole
cluster and fio, with builds without LTO. Equal runs differ by up to 15%, and by 2x when the host is loaded.

## Attribution

Per guest write at 0fa271a, for all three replicas, from `/proc/diskstats`. Requests include the WAL's.

| Workload | Disk writes | Flushes | Bytes written over guest bytes | Busy: primary, backups, gateway |
|---|---|---|---|---|
| 4 KiB uniform, one volume | 2.6 | 0.07 | 5.8 | 74%, 60%, 37% |
| 4 KiB uniform, 16 volumes | 2.6 | 0.08 | 5.8 | Each server 76%; 49% |
| 4 KiB uniform, 200 volumes | 2.6 | 0.12 | 5.8 | Each server 78%; 76% |
| 4 KiB Zipf, 16 volumes | 1.3 | 0.10 | 4.2 | Each server 79%; 64% |
| 1 MiB aligned | 12 | 2.6 | 3.0 | |
| 256 KiB sequential, unaligned | 4 | 0.6 | 6.2 | |

The earlier guess, that the disk limits Zipf writes, was wrong: they cause half the requests of uniform ones, and the
servers' threads are running or runnable 88% of the time. Uniform writes are bound by the disk. They cause about 75,000
random writes per second, and fio alone reaches 94,000 to 109,000 on the same disk without flushes.

A server's samples under Zipf writes, after the changes below. No function has more than 6%.

| Share | Work |
|---|---|
| 19% | Submitting disk requests; 4 points of it are the exits of the virtual machine |
| 16% | Sending: TCP, which on loopback includes the receiver's half and its wake-up, and encryption |
| 14% | Receiving: the system call, decryption, and the allocation and copy of each payload |
| 12% | Applying, mostly cache misses in the block map |
| 11% | Sleeping, waking and interrupts |
| 9% | Replication logic |
| 6% | Writeback, apart from its submission |
| 5% | Encoding WAL batches |

Messages to one peer already shared TLS records and one system call per iteration, so there was nothing to batch.

## Sequential streams (3ea762a)

A guest sends 128 KiB to 1 MiB at any 4 KiB offset. Lowering `redirect_threshold` gives each such write its own chunk,
which doubled the space and halved later reads ([block-layout.md](block-layout.md)). Now the consecutive writes of a
stream fill one new chunk per region. The same commit copies redirected data into huge pages, so that 1 MiB is one
segment for the device instead of 256; the first row shows that alone. MB/s:

| Writes | Before | After | Bytes written over guest bytes |
|---|---|---|---|
| 1 MiB, aligned | 441, 472 | 565, 666 | 3.0, unchanged |
| 1 MiB from an offset of 12 KiB | 280, 321 | 657, 672 | 6.2 to 3.0 |
| 256 KiB from that offset | 284, 352 | 568, 553 | 6.2 to 3.1 |
| 128 KiB from that offset | 296, 334 | 456, 442 | 6.1 to 3.1 |
| Sequential reads afterwards | 1,555, 1,848 | 1,719, 1,415 | |

At 128 KiB the primary's thread is saturated, because such frames are too small for the send threads. Large writes at
random offsets are still written twice, and stay in place.

A part is on disk before its record commits, so its chunk is partly applied and partly reserved. Four rules follow:

- The chunk becomes the home only with its last part. Otherwise a small write or a repair could land on a later part.
- A truncated part frees the chunk only if no other record refers to it.
- A table merge or a punch leaves the region alone while a part is unapplied. A repair from a peer that is ahead can
  kill all applied parts, and the merge would then free the chunk. This rule reached main twelve minutes after the rest
  (c271e5b); a reviewer reproduced the damage in between, and a test now covers it.
- The lock per chunk would have serialized the parts' flushes. A view delays the reuse of a truncated chunk instead.

## Late writeback in batches (2c3a47b)

A round used to start at a quarter of the WAL, write four requests at a time until half, and then write 32 at a time
until it was done. It now starts at 3/8, and goes deep only while it is behind a schedule that ends at 27/32. More blocks
are overwritten before their turn, and the load on the disk is even. The same commit keeps dirty blocks in a hash table,
lets four requests share a permit, a buffer and a wake-up, and builds WAL batches in huge pages. These parts were not
timed separately.

| Metric | Before | After |
|---|---|---|
| Zipf, 1000/s | 31.0, 30.6, 30.0 | 38.4, 38.1, 36.2 |
| Its p99, ms | 13.6, 15.5, 14.9 | 8.3, 7.5, 8.5 |
| Its disk writes per guest write | 1.42, 1.32, 1.27 | 1.21, 1.10, 1.31 |
| Uniform, 1000/s | 24.2, 24.3, 21.2 | 24.2, 26.1, 25.1 |
| Its CPU per write, µs | 108, 97, 112 | 101, 87, 95 |

The cost is memory: a busy server holds up to 7/8 of the WAL as dirty blocks instead of about half. The budget always
allowed for all of it.

On an idle 32-core machine, 0fa271a against 38d471e, which also has the paged block map, the gain was smaller:

| Metric | 0fa271a | 38d471e |
|---|---|---|
| Zipf, 1000/s | 40.7, 38.8, 39.7 | 42.1, 43.5, 43.1 |
| Its p99, ms | 9.8, 9.0, 9.8 | 6.8, 5.9, 6.1 |
| Uniform, 1000/s | 33.3, 25.8, 28.7 | 35.5, 30.1, 33.6 |
| Its CPU per write, µs | 79, 90, 87 | 72, 83, 77 |
| 1 MiB writes, MB/s | 465, 391, 417 | 563, 545, 479 |

Those runs showed a flaw in the benchmark: 30 disk writes per sequential MiB. They were the writeback of the random
writes before, which had left it uncounted, and later rounds leave more. Each sustained workload now starts with a
warmup of one turn of the WAL (77e9ec1).
