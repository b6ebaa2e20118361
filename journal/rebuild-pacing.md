# Pacing a rebuild without a configured speed

## Problem

The baseline's base lane had one delay-based window: it aimed for 4 ms of queueing, measured from sending a chunk to
its disk write. The main job showed two faults. The worst volume's p99 rose 4.5x (2.4 to 10.7), and the rebuild took
3.1x the link's limit, because disk jitter in the signal also closed the window.

"Short main job" below is `scripts/bench --volume-size 256MiB --no-fault-duration 10s --warmup 2s`. Steps 1 and 2 ran on
an idle 32-core machine; the others on 8-core virtual machines whose no-fault p99 varied from 3 to 15 ms between runs.

## First design: a delay-based window per session

| Step | Change | Result |
|---|---|---|
| 1 | The baseline's window | Short main job, three runs: p99 ratio 8.97, 9.02, 16.4; rebuild 9.0 to 11.3 s |
| 2 | The learner confirms receipt before disk I/O, the target falls to half the least round trip, and a log backlog leaves through the same window | Alternating with step 1: 2.05, 2.05, 2.43; 14.0 to 14.3 s |
| 3 | A window below one chunk means a pause after each chunk; the disk pacer; a backup as the source | 1.80; 22 s. An unthrottled rebuild under load fell to 18-23 MB/s, and the skewed one took 2.57x the idle time |
| 4 | Delay is measured against the median of spaced probe chunks, with that median as the target; a guest counts as present for 100 ms instead of 1 s | Unthrottled under load 65 MB/s (107 with pacing off); skewed 1.32x; idle link use from 90% to 99% |
| 5 | The target is a third of that median | Eight alternating pairs against step 4: p99 ratio median 1.98 (1.15 to 3.15) against 1.96 (1.19 to 5.55); 18.5 s against 14.7 s |
| 6 | Equal steps up and down, so that jitter alone cannot close the window | 12 separate machines: 50.5 s, against about 52 s after step 3, so no gain. Local storm of 50 replicas: p99 ratio 5.7 and 9.3 |
| 7 | The unloaded round trip is at most three times the least one (chosen) | The local storm: 2.3 and 2.9, taking 58 s instead of 50 to 54 |

Alternating with the baseline on the idle machine, step 7 gave p99 ratios of 1.26, 1.92 and 2.19 against 20.6, 9.4 and
132, and full redundancy after 20.0, 17.3 and 17.5 s against 17.2, 18.0 and 17.0 s. That includes every other change
since the baseline.

Wrong guesses:

- *A probe sees an unloaded path.* With two sessions per target, each measured the other's queue and added its own.

- *The least round trip is the unloaded one.* On virtual machines a thread's wake-up varies by more than the target,
  and the guests' own requests queue too. Both counted as the lane's delay and held the window at its floor (step 3).
- *One write per second is an idle guest.* It kept the tight target active 63% of the time.
- *A smaller target lowers the typical p99.* Step 5 changed only the worst run, and cost 25% of the speed.

Storms missed both goals with it: 1.8 to 4.5 times the limit, with a worst p99 ratio of 2.0 to 6.6. The last commit
with this design is 94a2e1e.

## Second design: a virtual queue per link (chosen)

A delay signal exists only once the link is saturated. A write crosses six queues (two directions each at the primary
and a backup, the primary's twice), and a shaper that is saturated also has no burst allowance left. So the median rose
fourfold even with a small window. But a server knows all of its own traffic. It can model its link's queue, drain the
model a little slower than the link, and pass a chunk only while the model is empty. The learner does the same for its
ingress by holding receipts back, which makes one controller per target. Delay only finds the drain rate.

These are single runs of `network-storm` with 25 s without a fault, on 8-core virtual machines. "All" is the p99 of all
writes during the storm over that before it; "worst" is the worst of the 50 volumes.

| Step | Variant | p50, ms | p99, all | p99, worst | Time over the limit |
|---|---|---|---|---|---|
| | No rebuild to speak of (1 MB/s per server) | 0.8 to 1.0 | 1.4 | 2.2 | |
| | The first design | 0.8 to 3.4 | 2.7 | 3.9 | 1.45 |
| 8 | Virtual queues, a 64 KiB window, the backup as the source | 1.1 to 1.2 | 2.1 | 3.2 | 1.75 |
| | The drain rate fixed at 22.5 of 25 MB/s | 1.0 to 1.1 | 1.6 | 2.7 | 1.66 |
| | Fixed at 24 MB/s | 0.8 to 1.3 | 2.1 | 3.2 | 1.54 |
| | The same with a 32 KiB window and 4 KiB chunks | 1.0 to 1.3 | 1.6 | 2.4 | 1.56 |
| 9 | A 32 KiB window; the controller chooses the source | 1.3 to 2.1 | 1.8 | 2.4 | 1.42 |
| | With 4 slots instead of 2 | 1.2 to 2.1 | 2.3 | 3.5 | 1.30 |
| | With 3 slots and 4 KiB chunks | 1.0 to 2.1 | 1.9 | 2.6 | 1.39 |
| | With Reno instead of BBR on the guests' connections too | 1.3 to 2.4 | 1.9 | 3.1 | 1.40 |
| 10 | The rate grows only while it is used (four runs, with several margins) | 1.2 to 2.0 on the quiet machines | 1.5 to 2.0 | 1.9 to 4.0 | 1.28 to 1.41 |
| 11 | A decrease lasts, and the rate then holds for 6 s; 0.6 ms counts as a queue | 1.4 to 1.7 | 1.5 | 2.2 | 1.57 |

The first row matters: five servers carry the load of six, guests alone fill more than half of each link, and a volume
with two replicas waits for both. That uses up most of the allowed factor of two before any rebuild runs.

Wrong guesses and bugs:

- *30 ms of delayed chunks is a standing queue.* At 1 MB/s that is four chunks, and late wake-ups did it on an empty
  link. It now takes 24 chunks, and a lane that still sees queues below 2.5 MB/s raises its threshold. Before that,
  rebuilds on busy one-core machines stayed at the minimum rate.
- *The drain rate should never be below what the link just carried.* That undid every decrease within 50 ms (step 11).
- *A window of twice the least round trip suffices.* Between separate machines the mean is several times the least, and
  lanes spent 70% of their time waiting for the window. The storm took 2.45 times the limit.
- *A lane that is behind its schedule needs the largest window.* With the gate slowing it at the start, it flooded the
  link, and `uniform` took 1.33 times the optimum with 164 MiB of log. It gets that window only against a congested
  log lane: 1.07 and 1 MiB.
- *Only base lanes need pacing.* The 16 MiB of writes that wait for overwrites left at the link's full rate when the copy
  ended.
- *A source can treat every queue as its own.* A learner without guests fills its own link, so the source kept
  yielding: `uniform` took 1.17, 1.23 and 1.31 times the optimum. A fast acknowledgment from a backup now rules the
  source's link out in that case: 1.14 and 1.11.
- *The window should follow the mean round trip all the way.* On separate machines, a limit of twelve least round trips
  gave 2.34 times the limit and a worst p99 ratio of 3.5; three gave 1.93 and 1.97.
- *The disk pacer held the default main job at 65 to 97 s.* Making it recover faster from isolated stalls changed little
  (62 to 69 s). The lanes were waiting for the proof: digest records waited 4 s in a coalescing log lane, and only six
  could be pending. The shorter benchmark hid it, because the copy may lead by its whole 256 MiB.

Otherwise neither end knows whose link is the bottleneck. Both hear of a queue, and one that is well below its own peak ignores
it. A pure bandwidth estimate without a delay signal was rejected on paper: each end would pace at a fraction of what the
other allowed, and both would spiral down. Socket priorities and kernel pacing were not built, because a FIFO shaper
ignores the first and the second cannot see the guests' traffic. Bulk connections use Reno, so that BBR's own pacing is
not taken for a queue; one pair of short main jobs took 24.5 s with BBR and 16.6 s with Reno.

## The disk

See [disk-pacing.md](disk-pacing.md).

## The guest

A follower that lags beyond its target gives the guest credit for each acknowledgment, a little less than it
acknowledged. That needs no rate estimate and stops by itself when the follower stalls.

The base lane needs a guaranteed share, and a fixed one cannot work: 5,000 writes/s leave 15% of a 25 MB/s link, so a
share above that would pace a guest that fits, while a 6x bound under skewed overload needs 17%. The guarantee is
therefore a schedule. Both lanes together may carry half the volume plus 4.5 times what the cursor has passed.

## The copy's lead over the proof

A fault test once resent 5.9% of a volume after a failover, against a limit of 5%. Only verified regions keep their
watermarks, and the copy could lead the proof by 256 regions whatever the volume's size. That the proof lagged on the
loaded machine is inferred, not observed. The lead is now 3% of the volume. It stays at 256 regions while the log lane
delays the proof, so a skewed or overloaded rebuild of a small volume can still resend more than 5%.

The bound first made rebuilds of 256 MiB volumes a third slower, because regions that were only read ahead counted
toward it. Now only sent regions do, and lanes wait for the proof during 2 to 9% of the short main job. The fault tests
resent 0.4 to 2.9% of the volume. A least lead of 12 regions instead of 4 made `disk-storm` 6 to 8% faster, and was not
kept.

## The alternatives

The figures of fixed rates, coalescing and the base lane's source are in [performance.md](first-release-performance.md).

- **Coalescing** needs no atomic batch. If the overwrite is committed, the block's stamp on the primary exceeds any
  watermark between the two records, so a later session resends it. The lane waits for overwrites only while more than
  20% of writes are rewrites, because waiting also delays the proof.
- **A backup as the source** runs the whole lane rather than half of it. Splitting needs two cursors and gains nothing
  when the target is the bottleneck.

## The second design against the first

The short main job on an idle 32-core machine, alternating. The newer commit also has the new store and transport.

| | bf9cd72 | 02862fb |
|---|---|---|
| `p99_ratio` | 1.96, 1.80, 2.00, 2.04 | 3.45, 2.18, 2.64, 2.68 |
| `p999_ratio` | 1.59, 1.39, 1.54, 1.38 | 3.53, 2.74, 1.62, 2.61 |
| Write p99 without a fault, ms | 3.2, 2.9, 3.1, 3.1 | 2.3, 2.4, 2.3, 2.3 |
| Write p99 during the rebuild, all volumes, ms | 5.4, 4.5, 4.7, 5.1 | 5.0, 3.8, 5.1, 5.8 |
| Write p99.9 during the rebuild, ms | 7.8, 6.5, 7.0, 7.2 | 9.5, 7.4, 8.7, 10.8 |
| `unaffected_p99_ratio` | 1.15, 1.43, 1.20, 1.63 | 2.75, 1.76, 4.01, 3.05 |
| Full redundancy, s | 13.7, 17.0, 17.3, 13.5 | 11.1, 18.1, 10.3, 11.3 |

Most of the ratio's rise is the faster baseline, but p99.9 is worse in absolute terms, and so is the ratio of volumes that
lost no replica. The guess that a constant was too aggressive was wrong. The default main job on seven 8-core machines,
each rotating through the variants:

| Variant of 02862fb | Runs | Median `p99_ratio` | Range |
|---|---|---|---|
| Unchanged | 9 | 2.01 | 1.55 to 2.36 |
| Disk `SLOW_FACTOR` 2 | 10 | 2.05 | 1.67 to 3.55 |
| Link `MAX_GROWTH` 0.08 and `DECREASE_FRACTION` 0.35 | 9 | 1.96 | 0.95 to 3.20 |
| Both | 9 | 2.11 | 1.91 to 2.89 |

The store that supports snapshots is not the cause. Alternating its commit with its parent, which already had the first
version of the new link pacer, gave a `p99_ratio` of 4.26, 4.00 and 2.28 for d5d53ed and 3.18, 2.05 and 3.69 for fa4f9ca.
Write p99 without a fault was 3.0, 3.2 and 2.9 ms against 2.8, 2.9 and 2.9, and full redundancy took 15.7, 15.8 and 16.8 s
against 16.6, 18.0 and 18.2 s. That leaves the link pacer and the transport, which both changed before d5d53ed.

## What the second design left open

[link-capacity.md](link-capacity.md) continues from here.

- The main job's p99 ratio was worse than with the first design: 1.8 to 3.0, while the
  rebuild was up to twice as fast. With rebuilds limited to 2 MB/s it is 1.2. The tail was not attributed to the network,
  the shared disk or the CPU. In the short main job on three machines (cb29cb4), the defaults gave 2.3, 1.0 and 2.4; a
  link decrease of 35% with growth only at 97% use gave 2.1, 1.6 and 1.4; and a disk threshold of twice the baseline gave
  1.6, 1.3 and 2.2, in 19 to 43 s instead of 10 to 26.
- A limit of 20 MB/s per server gave 1.85, 1.34 and 1.32 there, in 16 to 26 s.
- A disk threshold of twice the baseline together with `UNCONFIRMED_GROWTH` at 0.06 gave the default main job p99 ratios
  of 2.5, 1.4 and 1.95 in 26 to 34 s, and `disk-storm` 3.3, 4.9 and 2.5 in 15 s. It was not adopted, because in the pacer's
  test one unrelated stall every 2 s then drives the rate down to 14 MB/s. The threshold alone gains nothing (above).
- On one-core machines that guests keep busy, rebuilds stay near the minimum of 1 MB/s despite the raised threshold.
- While a log lane waits 4 s for overwrites, the lead of 256 regions limits the copy to about 64 MB/s.
