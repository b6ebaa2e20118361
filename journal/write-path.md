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
  (c271e5b); the damage was reproduced in between, and a test now covers it.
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

## What is left of the Zipf target

Two unsafe experiments on one machine bound what the store can still give. The target needs about 30% more than the first row.

| Variant | Zipf, 1000/s | CPU per write, µs | Gateway busy |
|---|---|---|---|
| The product | 45.0, 43.4, 40.9 | 73, 76, 78 | 74% |
| Dirty blocks are dropped instead of written | 51.6, 49.7, 51.1 | 65, 68, 65 | 85% |
| Writes are not applied at all | 53.3, 51.5, 50.6 | 58, 60, 61 | 87% |

So no layout of the data files, packed writeback included, gains more than about 20%: receiving, logging and replicating
each write keep the servers' threads over 70% busy, and the gateway's saturates. Packing was therefore not built again.

| Attempt | Zipf, 1000/s, without | With | Remark |
|---|---|---|---|
| `wal_size = "1GiB"`, `memory_limit = "4GiB"`; 14 s | 39.0, 38.6, 38.5 | 44.3, 44.3, 49.8 | 0.75 disk writes instead of 1.06 |
| Writeback on the ring with a polling kernel thread | 45.0, 43.4, 40.9 | 39.5, 42.6, 38.7 | 138 µs of CPU instead of 76 |
| The WAL too | The same | 36.1, 37.0, 34.4 | 155 µs |
| Backups apply 32 records at a time | The same | 39.8, 43.9, 39.5 | |
| NBD connections on a second gateway thread | 40.6, 39.4, 37.4 | 39.6, 37.5, 35.2 | 93 µs instead of 84 |
| On two more threads | The same | 45.6, 39.6, 34.7 | 93 µs |
| One more thread, and no writeback | 50.5, 53.2, 48.6 | 49.0, 47.0, 48.7 | Against no writeback alone |
| Send threads from 16 KiB | 32.4, 28.9, 49.6 | 26.3, 28.2, 27.7 | A loaded host; 143 µs |
| Each node's thread pinned to a core | 38.7, 40.7; 38.7, 39.9 | 37.9, 36.7; 33.0, 32.8 | Two machines |
| Huge pages for the whole heap | 40.2, 36.8 | 41.6, 36.5 | |
| 16 writeback requests per batch; medians of six | 35.6 | 35.1 | Uniform: 25.8 and 25.2 |
| 8 per batch and 16 in flight; medians of six | 35.6 | 37.2 | Uniform: 25.8 and 24.3 |

Handing work to another thread costs a wake-up of 20 to 30 µs on these machines, about as much as the work of a batch,
or a polling core. The rows with more threads ran on eight cores that were then nearly full, so a larger machine might
gain from them, at the expense of the CPU target. Not built: a server whose volumes are divided among threads, each with
its own WAL, behind a gateway that is divided too.

The larger WAL is the one real gain, and it is a setting. It is not the default, because it takes four times the memory,
and a start reads the whole ring. Its figure is somewhat high, since 14 s are only 2.5 turns of it.

Also without a gain: one partial WAL batch in flight, 64 writeback requests in flight (uniform writes, 25.4 and 25.4
against 25.9), and a window of 1, 2 or 4 MiB for redirected writes (341, 393 and 397 MB/s against 406), which had helped
sequential reads.

## All changes together

0fa271a and b58fb37, alternating on a 32-core machine, both with the warmup. b58fb37 also has the changes of the read
path and the block map. The 4 KiB rows overlap, so their gain on this machine is not established; the smaller machines
showed it more clearly. Part of the higher advantage over Ceph in `docs/performance.md` is a slower Ceph: 8,000 Zipf
writes per second instead of 9,400.

| Metric | 0fa271a | b58fb37 |
|---|---|---|
| Zipf, 1000/s | 45.3, 49.8, 37.1 | 50.9, 47.3, 43.6 |
| Its p99, ms | 6.5, 7.3, 10.3 | 5.1, 5.3, 6.5 |
| Its disk writes per guest write | 1.43, 1.44, 1.48 | 1.20, 1.17, 1.26 |
| Uniform, 1000/s | 27.8, 37.9, 26.7 | 36.9, 35.8, 32.6 |
| Its CPU per write, µs | 83, 69, 93 | 72, 74, 77 |
| Write p50 at depth 1, µs | 485, 379, 506 | 440, 461, 424 |
| 1 MiB writes, MB/s | 397, 437, 373 | 697, 648, 623 |
| Their CPU per write, ms | 8.5, 7.1, 8.8 | 10.0, 10.2, 10.3 |
| Unaligned 256 KiB writes, MB/s | 299, 342, 250 | 639, 618, 618 |
| Read p50 at depth 1, µs | 191, 191, 239 | 161, 138, 171 |
| Random reads, 1000/s | 70, 88, 64 | 85, 115, 111 |
| Sequential reads, MB/s | 1,133, 1,409, 1,123 | 1,896, 1,995, 1,912 |

## Busy volumes

`docs/performance.md` has the third set of machines. The first two had hosts that took up to 30% of a server's CPU time,
and paths with round trips of 20 to 38 ms and retransmissions under load. Write p99 in ms:

| Set | 1 volume | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| First, one gateway | 10 | 33 | | 349 | | 8,315 |
| The same servers, a gateway on each of three machines | 11 | 15, 17 | 19 to 71 | 31 to 110 | | 141 to 3,140 |
| The same servers, another client | 17, 111 | 21, 163 | 25, 188 | 27, 27 | 127, 4,576 | 3,271, 5,017 |
| The same with `--fair-sharing off` | 97 | 171 | 200 | 2,310 | 6,319 | 2,442 |
| Second, with cores 20 to 60% idle | 9 | 1,710 | 3,128 | 3,226 | 4,867 | 7,279 |

Fair sharing no longer limits the rate: it ended near 25,000 writes/s with and without it. In one run of six volumes on
the third set, the status showed a volume as not healthy at the end of the load. The logs show no change of membership;
the cause was not determined.
