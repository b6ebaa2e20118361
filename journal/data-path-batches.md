# Stalls and work per batch on a busy volume

## Problem
With [several threads](data-path-threads.md), the mix at 50,000/s had a write p99 of 14 to 20 ms against a target of 3, and a saturated write took 1.46 times the CPU time of one thread.
The closed-loop rates of equal runs differed by 30% and more.

## Where the time goes
Shares of a shard's samples for 4 KiB writes, without transfer threads, on a loaded machine:

| | Primary | Backup |
|---|---|---|
| The kernel: sockets, wake-ups and submissions | 35% | 30% |
| Copies in user space | 9% | 10% |
| The cipher and the checksums | 7% | 5% |
| Finding the block's version | 5% | 7% |
| The table of dirty blocks, and the reference counts of their data | 8% | 10% |
| The kernel's workers for writeback, in addition | 18% | 29% |

No other function has more than 1.2%. The lookups are cache misses of about 550 ns each, because the data of 50 writes replaces a core's whole cache. **40% of the workers' time was sleeping and waking:**
ext4 allows parallel direct writes, so each request wakes a worker of its own.

## The stall
A timeline of the longest write per 50 ms, with the events of the checkpoints, showed two kinds of peaks on an idle machine:

| Peak | When | Remedy |
|---|---|---|
| 40 to 120 ms, after which a burst never recovered | A round of the WAL started while a checkpoint was running | The round restarts for its second checkpoint |
| 7 to 13 ms | A shard became saturated | It is detected after 10 ms instead of 20, and its connections move after 5 ms instead of 10 |

A round needs a checkpoint that starts after it. If one was running, usually for an index rewrite, the round had two in sequence, but admitted only the writes for one. Its progress also counted the
running checkpoint's blocks without having planned them. So all writes stopped for most of the second checkpoint, although the first had freed half of the WAL: for 204 to 393 ms on the three replicas of a loaded machine.
An index is rewritten about every 250,000 blocks, on all replicas at the same write, so no quorum hid it.

| Option | Verdict |
|---|---|
| The round waits only for the running checkpoint | Rejected on paper: if that started early, the next round has 11/16 of the WAL to write back in the time of 2/16 |
| A separate, urgent round for running checkpoints | Rejected on paper: one that waits for merges would hold up the checkpoints of all other replicas |
| Count the running checkpoint's blocks, and restart the schedule once it has moved the tail (chosen) | No new wait. In the store's test, the longest write takes 10 ms instead of 290 to 365 |

The first version restarted at any fill, and the store's test of a space bound with hanging merges then exceeded it by 1%. That test passes by its seed: of 24 orders of completions, 7 exceed the bound without
any restart, 5 with the first version, and 3 with the present one, which restarts only below 9/16 of the ring. Each exceeds it by at most 3.7%. That is now a known issue.

Wrong guesses: the growth of the descriptor table, which a node already forces at its start, and the pacing of the block maps, which begins only at twice these changes.
Two further pauses were removed without proof that they matter. The table of dirty blocks is now in 61 partitions, so no rehash takes milliseconds, and a compute thread sorts a round's addresses.

## What each change gains
Switches in one build on an idle 32-core machine, with one run of 0.6 s per row and block. **These runs still had the stall,** which takes up to 40% from a run that it hits, so only the CPU times and
repeated results are evidence. Each cell is thousands of requests per second at depth 128, and the µs of CPU time per request on all nodes.

| Variant | 4 KiB reads | The mix | 4 KiB writes |
|---|---|---|---|
| 1. Before | 92; 46 | 58; 214 | 77; 189 |
| 2. Prefetched lookups, and urgent writeback in batches of 16 (kept), twice | 100; 54. 96; 43 | 59; 207. 67; 188 | 72; 177. 76; 182 |
| Row 2 without prefetching | 100; 58 | 64; 197 | 67; 188 |
| Row 2 with batches of 4 | 99; 55 | 65; 192 | 48; 191 |
| 3. Row 2 without workers for short writeback (kept), twice | 114; 46. 90; 44 | 69; 189. 55; 202 | 83; 145. 79; 166 |
| Row 3 without the kernel thread for writeback | 102; 52 | 57; 182 | 69; 126 |
| The same, and backups without transfer threads, twice | 106; 50. 104; 51 | 67; 132. 68; 118 | 67; 118. 66; 119 |
| The same, and no transfer thread at all | 105; 31 | 45; 105 | 57; 72 |
| Row 3 with batches of 64 KiB on transfer threads (kept) | 108; 49 | 79; 166 | 82; 159 |
| The same, and on the shard | 116; 47 | 64; 196 | 82; 160 |
| Row 3 with batches of 32 KiB everywhere | 104; 57 | 56; 162 | 34; 177 |
| Row 3, and transfer threads do not poll | 103; 42 | 50; 114 | 57; 141 |
| Row 3, and all threads poll for 50 µs instead of 500 | 93; 45 | 52; 127 | 56; 127 |
| Row 3 without transfer threads on the gateway | 89; 47 | 64; 184 | 78; 153 |
| Row 3 with one transfer thread per node; with one per connection | 105; 51. 123; 43 | 52; 178. 73; 178 | 66; 156. 70; 183 |
| Row 3 with the WAL through the kernel thread too | 110; 49 | 68; 174 | 78; 152 |
| Row 3 with one WAL batch in flight; with four | 105; 51. 100; 52 | 68; 188. 68; 189 | 73; 179. 73; 159 |
| Row 3 without the kernel thread, also for reads | 65; 52 | 55; 150 | 75; 120 |

- **Writeback without workers** saves a sixth of a saturated write's CPU time, and nothing measurable at 5,000 writes/s: 389 and 393 µs, against 377 and 441.
- **The kernel thread** costs each server a core, or 25 µs per write in all. It now takes writeback only while it runs for reads anyway. Bursts of 80,000/s did no worse without it: 69,000 and 77,000 carried, against 63,000 and 75,000.
- **Prefetching** and **larger writeback batches** gain at most 10% together, which these runs cannot separate from the noise.
- **Depth 128 is limited by latency, not by a thread.** The same nodes carry a heavier open load. A write passes about ten threads, which take about 65 µs for it together, so batches of 32 make it 2 ms. Hence the smaller batches.
- **Backups without transfer threads** were not kept: they carried only 65,000 of a burst.
- **Earlier saturation,** from 70% busy and batches of 4, gave a p99 of 1.7 ms instead of 1.9 at 50,000/s, for 232 µs instead of 182. `saturation_iops` offers that trade, and lets the fault tests saturate a shard on any machine.

## The default shard count
`small-server`, two runs of 1.2 s each, still with the stall:

| Shards on four cores | Carried of 180,000/s | Write p50, ms | Write p99, ms | CPU per request, µs |
|---|---|---|---|---|
| 2 (chosen) | 179,000; 180,000 | 4.5, 3.2 | 119, 49 | 66, 70 |
| 3 | 180,000; 180,000 | 2.6, 2.5 | 11, 29 | 82, 84 |
| 4 | 179,000; 180,000 | 2.3, 2.7 | 17, 13 | 88, 89 |

A shard per two cores is the fewest that carry the load, and leaves each shard a core for the kernel and for rebuilds. [A shard per core](data-path-threads.md#the-default-shard-count) had left none.
The storms' servers have three cores and keep one shard, so **no storm has measured two shards on four cores.**

## Results, and what stands in the way
[The manual](../docs/performance.md#a-databases-volume) has the runs. Over 10 s, the write p99 at 50,000/s fell from 111 ms to 6, on a machine on which 0.3.1 carries only about 30,000.

- **That machine carried 64,000 of a burst, and 140,000 of `small-server`.** Neither limit was profiled. Two shards on four cores have no margin: a faster machine just carried the load.
- **The closed-loop runs had an overloaded host,** whose virtual CPUs waited 63 s in 164. Polling threads suffer most from that. The first pair gave 1.87 for the mix, 1.57 for small reads and 1.63 for large ones, and the later pairs far less.
- **`storm-fast` has no comparison.** With these changes, the worst group's p99 was 3.60 ms against 1.97 without a fault, at 1,162 MB/s, in a run with too few writes to be valid. The run without them failed on the overloaded host.
- **CPU time per saturated write conflicts with the rate.** One thread per node takes 72 µs for 57,000 writes/s, and polling transfer threads 126 µs for 69,000.
- **Guests with 2 to 16 requests in flight get no polling,** so QEMU and pgbench gain least. `saturation_iops` would give it to them, and was not timed there.
- Not measured: a rebuild beside the mix since the stall's removal, large volumes with other clients, and the limit of the loop device, which may bound the reads.
