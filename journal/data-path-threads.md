# Several threads for one volume

## Problem
A large database sends 50,000 requests of 8 KiB per second to one volume, half of them reads ("the mix"), with bursts of 80,000. In 5d5b333d the primary's shard saturates
at about 41,000, and the write p99 at 50,000 is then 70 to 600 ms. A lean model of the data path, with flat arrays and no failure handling, reaches 63,000 on one thread
per node. So work per batch alone cannot carry the bursts.

All figures are from idle 32-core AMD EPYC virtual machines, with `tervol-harness data-path`. Equal runs differ by up to 30%.

## The benchmark measured one disk
4 KiB writes at depth 128, in thousands per second:

| | 512 MiB per replica | 4 GiB per replica |
|---|---|---|
| 5d5b333d, three servers on the virtual disk | 39, 40, 41 | 1.8, 2.5, 4.7 |
| fio on three files of that size on the virtual disk | 115, 111 | 23, 32 |
| 5d5b333d, a disk in memory for each server | | 51, 57, 58 |

**The fall on 4 GiB is the virtual disk's.** It loses three quarters of its rate on 12 GiB without Tervol, presumably because the host caches only the smaller files. Tervol's threads idle
meanwhile, and it keeps its rate on other disks. Each guest write takes about three device writes, so fio's rate explains 8,000 to 10,000. The remaining factor of
2 to 5 was not isolated. The WAL's flushes, of which fio had one per 20,000 writes, are the suspect.

Each server now gets a loop device in memory, with ext4, direct I/O and no write cache. Unlike a model inside the server, that needs no code in the product and works with earlier releases.
It is no NVMe disk: one kernel worker per device copies all data.

## The rule
A shard uses spare cores only while its thread limits a guest. That is a [serial guest](polling.md), as before, or saturation: the thread is 85% busy for 20 ms, with batches
of at least 8 requests, at 20,000 requests per second or more. The shard then polls, moves its fast connections to transfer threads that poll, and leaves writeback to the kernel's submission
thread. All of that ends below three quarters of the rate at which it began. The rule replaces polling above a fixed rate, and the moves of connections whose messages were large only
because they batched small records.

| Option | Verdict |
|---|---|
| Busy time alone | A primary is 75% busy at 5,000 writes/s, because small batches pay for a wake-up each. It would trigger far too early |
| Busy time as the condition to stay | With polling, batches shrink until every thread looks busy. Only the rate shows that one thread would do |
| Each connection returns by its own rate, and waits 1 s before the next move | Built first. A sample of 10 ms overstated that rate, and a burst built a backlog of 100 ms or more in the wait |
| A thread for each connection | No faster than sharing, so connections share a thread up to 30% of their shard's time |
| Deleting the rule for large requests too | Not done: such a stream delays the other volumes of its shard long before it saturates it |

Saturated shards and their transfer threads claim cores, of which half are spare. A shard gets its claim even beyond that, and the transfer threads then give their connections back. So
the second busy volume of a 4-core server displaces the first one's transfer thread. Each turn of polling also yields to the kernel's scheduler, and pauses if another thread took the core.

## What each change gains
Switches in one build, with two runs of 1.6 s on 2 GiB. The host was overloaded during the second. Thousands of requests per second:

| Variant | The mix at depth 128 | Its CPU, µs | 4 KiB reads | 4 KiB writes | Their CPU, µs | Write p99 at 50,000/s, ms |
|---|---|---|---|---|---|---|
| 5d5b333d | 41, 42 | 156, 161 | 97, 77 | 61, 48 | 110, 135 | 71, 607 |
| 1. Own records; small requests stay on their shard | 50, 30 | 106, 158 | | | | |
| 2. Row 1, with writeback without a copy and direct short reads | 49, 39 | 114, 126 | 113, 106 | 60, 55 | 81, 87 | 93, 440 |
| 3. Row 2, with polling transfer threads | 66, 61 | 173, 187 | 105, 103 | 80, 72 | 138, 152 | 4.4, 5.5 |
| 4. Row 3, with writeback through the kernel thread (kept) | 69, 54 | 196, 222 | | 86, 75 | 166, 186 | 2.5, 8.0 |
| Row 3 without the two changes of row 2 | 67, 54 | 154, 186 | | | | |
| Row 3 with a thread per connection | 69, 59 | 160, 194 | | | | |
| Row 3 with receives of 512 KiB | 57, 42 | 153, 174 | | | | |
| Row 3 without the kernel thread for reads | 65, 42 | 146, 164 | 79, 80 | | | |
| Row 4, with the WAL through that thread too | 73, 52 | 185, 216 | | | | |
| Row 4, without the kernel's workers for writeback | 67, 68 | 178, 189 | | | | |

- **Transfer threads gain 1.3 to 1.5 for the mix and for writes, and nothing for reads.** They cost 1.5 to 1.7 times the CPU time per request. `poll_duration = "0s"` gives row 2 without polling.
- **Row 4 was kept for the bursts.** It and its variant without workers carried 80,000/s in two of four runs, at a p99 of 6.6 and 8.0 ms. Row 3 carried 75,000 and 59,000. Waking the workers had been a tenth of a shard's samples.
- **Row 2 gains nothing that these runs can show.** It removes one copy of each write on every server, and the allocations of the general path from each short read.
- Transfer threads with large requests that poll for 500 µs read 1,879 and 1,484 MiB/s, against 1,288 and 1,421. With 100 µs they gained nothing. They now poll while they are 70% busy.
- At depth 1, polling on one backup instead of two took 940 and 1,185 µs of CPU time per write, against 1,081 and 1,317. The p50 was 245 and 330 µs, against 253 and 303.

## The record layer
The unbuffered interface of rustls 0.23, which was in use, copies each byte twice to send and once to receive. Its only interface without copies is that for kernel TLS, which
hands out the keys and derives later ones. This kernel has no TLS module, so `tls/record.rs` seals and opens the records, as [an earlier layer](transport-simplification.md) did. That one was
removed after a benchmark of the transport alone, whose data stays in the caches.

A layer of our own must gain 15% by itself. Row 2 differs from 5d5b333d for 4 KiB reads only in it, and reads 1.16 and 1.38 times as fast. Later runs with transfer threads, which add nothing for reads, gave 1.13, 1.18 and 1.11, so the margin is thin.
Large reads gained nothing without polling.
Its wire format is unchanged. A test exchanges data with unmodified rustls while both ends update their keys, and the fault tests' proxy is rustls. The fuzz target `tls_records` compares it with a model.

Copies of a small write on the primary, counted in the code: one from the record to the payload, a half for frames that span records, one for the WAL, and for each backup one into the next record.
Those are 4.5, where 10 were measured before.

## The default shard count
A server with four cores has one shard, which carries 106,000 of the 180,000 requests/s of `small-server`. Two shards carried 174,000.

The commit "Default to a shard per core of a server's share of the machine" divides the cores by the count of disks that are at least half as large as the server's file system. One server on four cores then has
four shards, and four servers have one each. **"Keep the default shard count" removes it again,** because it made `storm-fast` worse, whose servers have three cores:

| | Write p99 without a fault, ms | During the rebuild, ms | Rebuild, MB/s |
|---|---|---|---|
| Before all changes of this page | 1.6 to 1.7 | 3.43, 3.21 | 1,377, 1,311 |
| With all of them, and a shard per core | 1.3 to 1.5 | 5.04, 5.28 | 1,770, 1,639 |

Each shard has its own limits on background work, so three of them presumably leave a guest's request no idle core. The default can rise once rebuilds yield by the guests' latency.
Raising it only from four cores on would have passed the storms, but only because the rig has no such server.

A wrong guess: the run with two shards was meant to have four. Further WALs may take only 2% of the free space, and the benchmark's disks are small.

## The storms
The worst group's write p99 during the rebuild, and the rebuild's rate, with the default shard count:

| | Before, ms | After, ms | Before, MB/s | After, MB/s |
|---|---|---|---|---|
| `storm-fast` | 3.75, 3.25 | 4.12, 3.57 | 1,099, 1,088 | 1,276, 1,329 |
| `storm-cpu`, one run | 7.08 | 5.33 | 594 | 724 |

The second run of `storm-fast` before the changes was invalid, because its two reference phases differed by 16%. The ranges overlap, but each pair is 10% worse. A storm's guests are too light to saturate a shard, so
the likely cause is the record layer: a copied GB takes 15% less CPU time, and the rebuild uses that for a higher rate. That was not isolated.

## What stands in the way
[The manual](../docs/performance.md#a-databases-volume) has the final runs.

- **The mix at depth 128** reaches 67,000, beside the lean model's 63,000 on one thread. In the primary's shard, checksums are 10% of the samples, copies 7%, table lookups 5% and the kernel 25%. The rest is flat.
- **The p99 at 50,000/s** ranged from 2.3 to 20 ms over all runs with transfer threads. The worst had the shortest warmup, 0.6 s. Whether they timed the move itself, or a shard that left saturation and entered it again, is unknown.
- **CPU time per saturated write** is 0.7 of that before without transfer threads, and 1.46 with them. The rule cannot tell that the disk is the limit, because each checkpoint round starts with writes at the WAL's speed.
- **A rebuild beside 50,000 requests/s** overloads the volume. The primary's shard then also reads the rebuild's chunks. It was not profiled.
- Not measured: QEMU's client, NBD over TLS, pgbench, real disks, and Ceph beside this build.
