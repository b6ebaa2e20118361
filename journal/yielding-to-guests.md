# What a rebuild must yield

## Problem

With [the admission rule](rebuild-admission.md), `storm-fast` had a write p99 of 3.38 ms against 2.72 with 0.3.1, and `storm-cpu` a ratio of 4.26 against 2.07.
On 47 noisy machines, a rebuild took 1.8 times as long as with `--pacing off`, and guests gained nothing measurable from that. With links of 50 MB/s it got 22% of them,
and rebuilds that guests waited for got 11 to 30 MB/s beside ordinary ones.

All runs on one machine below are single, without LTO or the final read-back, and have phases of 2 or 3 s. Their p99 is that of all writes. The commit "Keep the switches of the pacing experiments" has their code.

## A lower rate does not help

The plan was a feedback loop: lower the rate until the guests' latency is near its reference. A fixed limit on chunks and receipts, which changed every 0.4 s, showed what such a loop could gain.

| Case | p99 without a fault, ms | MB/s per target: p99 in ms |
|---|---|---|
| `storm-fast` | 2.10 | 107: 3.13; 150: 3.41; 183: 3.33; 228: 3.45 |
| `storm-cpu` | 1.5 to 2.0 | 27: 3.59; 51: 4.33; 67: 4.77; 75: 5.24 |
| `single-loaded` | 0.89 | 220: 1.39; 384: 1.39; 549: 1.35; 604: 1.44 |

**The p99 is nearly flat in the rate, so the loop was not built.** It would have stayed at its floor. A region's read and a digest's read-back run at the thread's full speed whatever the mean rate is,
and those bursts are far more than 1% of the time. Such short slots also move the proof's work to the next variant, so each row below is a whole rebuild.

## Yielding in time

| `storm-fast` | p99 without a fault, ms | p50 / p99 in the rebuild, ms | MB/s per target |
|---|---|---|---|
| As before | 2.14 | 1.64 / 4.32 | 198 |
| A disk window of 128 KiB | 1.99 | 1.16 / 3.15 | 172 |
| Chunks of 128 KiB, which all further rows have | 3.60, disturbed | 1.52 / 5.61 | 208 |
| A disk window of 64 KiB | 1.77 | 1.04 / 2.37 | 103 |
| Steps get a fifth of the thread | 2.15 | 1.13 / 2.54 | 161 |
| Steps wait for a pending WAL write | 1.84 | 1.20 / 2.99 | 212 |
| **That, and a disk window of 256 KiB** | 2.06 | 1.19 / 2.61 | 221 |

A step used to start right after a guest's WAL write was submitted, which is when the shard is next needed. Waiting costs no throughput here. It applies only to a WAL that takes under 1 ms,
and steps keep their fifth of the thread. The event loop's own delay counts as the disk's fixed latency, which lets the disk window grow.
A first correction subtracted 0.25 ms from it. In `single-loaded` the window then still reached 2 MiB, and the p99 2.33 ms against 0.89, at 1,186 MB/s. So no disk now counts as faster than 1 GB/s, which gives 256 KiB.

**Wrong guess: small chunks are the cost.** In `storm-cpu`, chunks of 17 and of 128 KiB took 6.0 and 5.9 CPU seconds per GB.

No variant helped on one core. With steps limited to a tenth of the thread, `storm-cpu` still had 3.02 ms against 1.37, at 37 MB/s. The slowest tenth of the shard's turns lasted
over 0.5 ms there, twice as long as with three cores, presumably because the other threads take its core.

## The floor had a hole

In the model of `tervol-flow/tests/storm.rs`, only chunks now also wait for their threads, as on a busy machine. Cells are the share of the spare capacity / the p99 ratio.

| Variant | Local | Zones | Jitter from the rebuild's start | Threads wait 1.5 ms | 3 ms |
|---|---|---|---|---|---|
| Probes, and a search that the mean round trip ends | 0.79 / 1.45 | 0.81 / 1.37 | 0.55 / 5.28 | **0.09** / 1.00 | **0.02** / 1.00 |
| One search, which two rounds of chunks above the mean plus the tolerated queue end | 0.81 / 1.69 | 0.82 / 1.66 | 0.52 / 4.23 | 0.53 / 1.53 | 0.57 / 2.96 |
| Slower growth, half of the jitter and of that queue, three rounds | 0.79 / 1.45 | 0.81 / 1.37 | **0.13** / 3.22 | 0.47 / 1.08 | 0.45 / 1.23 |
| That, ended also at 1.3 times the window of the known rate | 0.79 / 1.42 | 0.82 / 1.35 | 0.17 / 3.20 | 0.29 / 1.05 | 0.23 / 1.08 |
| The jitter counts by the share of late chunks | 0.79 / 1.46 | 0.82 / 1.43 | 0.45 / 3.76 | 0.50 / 1.24 | 0.54 / 2.12 |
| – with a floor that is divided by 1 + 0.6 × (paths − 1) | 0.83 / 1.57 | 0.82 / 1.46 | 0.66 / 4.48 | 0.65 / 1.53 | 0.70 / 3.11 |
| **Chosen:** a third of the queue, and the tolerated delay below | 0.79 / 1.45 | 0.83 / 1.48 | 0.44 / 3.74 | 0.48 / 1.16 | 0.57 / 2.40 |

Probes backed off for good while their result expired after 8 s, and the noise ended each search at once. Now a rate expires only after two searches have missed it.
The floor is still divided by the paths, because a smaller divisor costs the local case. The constants were selected on the model's one seed, and its tests have small margins.

## One tolerance

On those machines the guests' p99 was 5 to 10 times their median, so a queue of a sixth of the 90th percentile protected nothing. The tolerated delay is now a sixth of the echoes' 98th percentile.
It is at most 5 ms: in disturbed runs without that bound, a hypervisor's pauses gave the disk window 4 MiB, and the median write took up to nine times as long.
The disk window uses it too, because it was the next limit there. An urgent rebuild had that window as well, and now tolerates 20 ms in the disk as in the network.

Ordinary chunks get an eighth of the urgent ones' bytes at both ends. None at all would let their sessions time out.

Under a CPU quota, a share of 90% instead of 80% gave 48 MB/s per target, with a p99 of 1.94 ms against 1.84. The share is 88%, which leaves a tenth of each period unused.

With a backlog, one of the 48 drawn environments (seed 34, with loss and a round trip of 14 ms) takes 3.04 times its limit, and its write p99 is 2.5 s. That was not traced, and the test still runs without one.

## Beside a database

A rebuild beside 50,000 requests/s delayed writes by 1.8 to 2.7 s. **Pacing is not the cause:** with the copy limited to 50 MB/s, the delay was 5.4 s.
Writes waited because the WAL was ahead of its checkpoint round, on all three servers. The learner's WAL had a p99 of 0.3 s, and its lag then paced the guest.
Without any fault, the same load has a p99 of 118 ms if it lasts 10 s. So the checkpoints have no capacity to spare, and the learner's have less. Why was not traced.
