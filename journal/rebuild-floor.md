# A floor under the rebuild's rate

## Problem

At 5d5b333d, a round trip of 2 ms held a rebuild at 1 to 7 MB/s, and 47 separate machines rebuilt 4 of 51 replicas in 215 s. The [path window](path-windows.md) had two faults:

- It counted as limiting only if it was full at a receipt. The receipts of one flight arrive together, so all but the first shrank it.
- A chunk was timely only within 0.5 ms of the least round trip. Any larger jitter closed the window to one chunk, and chunks shrank with the round trip, to 4 KiB.

It was the fourth pacer that passed its benchmark and collapsed elsewhere, so the case came first: `tervol-sim environments`. In 96 drawn environments with volumes of up to
64 MiB, 33 rebuilds took over three times their limit.

## The difficulty

A sender cannot tell its neighbors' queue from other delay, except by sending more and watching the rate. On a slow FIFO link that experiment is itself a queue. So every
design below trades the speed at which it finds a jittery path's rate against the guests' p99 in a storm.

## Options

"Slow" counts the first 64 environments above three times their limit, which then allowed 30 ms for the session, and stretched with the pauses. The storm is
`tervol-sim matrix` on FIFO links of 100 MB/s without a setting, with CPU costs, 6,000 requests/s and 24 volumes of 64 MiB. Its p99 without a fault is 2.78 ms. It lasts only 3.5 s,
so it overstates what happens at a path's start. Each figure is one seed, and most rows differ in more than one parameter. `R` is the least round trip plus the jitter.

| Design | Slow | Storm: p99, ms | Time ratio |
|---|---|---|---|
| 5d5b333d | 27 | 4.03 | 1.54 |
| **Sustained probes:** twice `rate × R` for three rounds, repeated while the rate grows. Floor 0.5 | | | |
| A second probe once the jitter is known | 4 | 4.58 | 1.42 |
| The floor divided by the sender's paths | 5 | 4.37 | 1.40 |
| Probes sized by the mean round trip | 0 | 10.8 | 1.40 |
| Those, of one round | 8 | 4.56 | 1.37 |
| A probe whenever `rate × R` grows (volumes of 32 MiB) | 0 | 9.52 | 1.33 |
| That, with the whole jitter in the floor (32 MiB) | 0 | 15.2 | 1.46 |
| **Bursts** that double until their receipts take a round trip to arrive. Floor 0.5, divided | 1 | 15.6 | 1.31 |
| Ending at the first long burst | 3 | 8.03 | 1.53 |
| Bursts of half a round trip | 2 | 7.56 | 1.18 |
| Fewer bursts, and the learner's path count | 5 | 5.93 | 1.34 |
| One short series and no other | Not run | 4.55 | 1.30 |
| **Probes of one round, with a backoff** that growth resets. Floor 0.5, divided by the paths of either end | 8 | 5.11 | 1.43 |
| Floor 0.75, rounded to whole chunks | 5 | 6.02 | 1.29 |
| Floor 0.7 and the whole jitter, which is also sampled during probes | 1 | 5.98 | 1.37 |
| **Chosen:** the same with one share of 0.8 | See below | 4.83 | 1.28 |

The limit then changed: it allows 0.1 s for the session, and pauses no longer stretch the transfer, because rebuilds had beaten that limit. With it:

| 96 environments | Time ratio: median, 90%, worst | Above 3 | p99 ratio: median, 90%, worst | Median p99 during the rebuild, ms |
|---|---|---|---|---|
| 5d5b333d; the worst are unfinished | 1.86, 8.2, 11.4 | 33 | 1.17, 1.76, 5.32 | 9.2 |
| Chosen | 1.30, 1.84, 2.79 | 0, and none of 200 | 1.28, 1.83, 2.67 | 10.5 |

The matrix with its settings, 16 MiB volumes and one seed, as p99 in ms; time ratio. The right column has the two later changes below, and other changes of the same day.

| Case | 5d5b333d | Chosen |
|---|---|---|
| `link-fifo-full-steady-1500` | 10.8; 1.40 | 11.8; 1.33 |
| `uplink-priority-full-doubling-9000` | 2.96; 1.10 | 3.12; 1.17 |
| `nic-fifo-aged-doubling-9000` | 8.92; 2.17 | 8.69; 2.54 |
| `nic-priority-full-bursty-1500` | 9.29; 1.05 | 8.93; 1.13 |
| `disk-fifo-aged-bursty-9000` | 17.5; 1.38 | 17.4; 1.42 |
| `iops-fifo-thin-steady-9000` | 10.3; 1.35 | 10.3; 1.48 |

With the two later changes, 200 environments gave time ratios of 1.23, 1.83 and 3.23. That one miss is a storm of 0.9 s on servers that pause for 30% of the time, 17 ms each.

## Real processes

The rig, with phases of 6 s and one run per cell, as p99 ratio (ms); time ratio. The starred figures are ranges of three runs with phases of 10 s.

| Case | 5d5b333d | Floor, with chunks of 0.5 ms |
|---|---|---|
| `storm-default` | 1.66 (4.55); 1.31 | 1.77 (4.66); 1.32 |
| With a floor of 0.6, no rounding and the old test for a full window | | 1.82 (4.73); 1.30 |
| With chunks of 0.25 ms | | 1.55 (4.09); 1.40 |
| `storm-fifo` | 1.46 to 1.51; 1.32 to 1.35* | 1.46 (3.98); 1.39 |
| `storm-priority` | 1.18 (3.03); 1.10 | 1.37 (3.50); 1.14 |
| `single-loaded` | 1.52 to 2.09; 694 to 817 MB/s* | 1.59 (1.38); 810 MB/s |
| `storm-zones` | | 1.93 (11.2); 187 MB/s in all, unfinished at 2.27 |

The milliseconds are those of all writes. Two changes followed. Chunks take 0.35 ms, as with a configured capacity. Priority queues tolerate a queue of 3 ms instead of 20,
because the first fault had probably kept their windows short. Neither change was measured on the rig.

With a round trip of 2 ms on one busy machine, a rebuild reached 173 MB/s idle and 129 beside a guest, where 5d5b333d had reached 6 and 1.3. The guest's write p99 rose from 8.6 to 18 ms.

On the 47 machines, 53 replicas of 1 GiB took 139 s: a median of 15 MB/s each, and 8.6 times the limit. The links were 19% used, and the machines had 19 to 24% steal.

## Wrong guesses

- *Jitter excludes a rebuild's own queue.* Only a standing one. In a storm, the queues of twenty paths come and go, and look like a jitter of 1.3 ms. A floor or a probe that follows
  it sustains it, unless the floors of a link add up to less than the link. Hence the division, and the path count in the receipt.
- *The spread of a burst's receipts gives the rate cheaply.* Only if the burst outlasts the noise, and simultaneous bursts are each other's noise: they grew to 768 KiB on links of 100 MB/s.
- *A floor of one half yields one half.* One round sees only a part of the rate, slow jitter hides in an interval's minimum, and a window holds whole chunks. Together they cost more than another half.

## A CPU quota

The process's CPU time enters a virtual queue that drains at 80% of the quota, and background steps start only while it holds under 2 ms. Steps clock the reads, the merges and the proof, so the
lanes need no limit of their own. No other share was tried. Under a quota of 0.3 cores, a neighbor's read p99 went from 5.0 to 6.0 ms in one run, with 3% of the periods throttled. At 5d5b333d it had risen to 54 and 64 ms, with over 80% throttled.
`status` counted any thread that waited for a core for 20% of the time as the limit, and now needs one that has work for 85%.

## For the redesign

- Keep the floor and the path model. Replace only the rule of timely chunks above it, by what guests suffer. That rule adds nothing once the jitter exceeds 0.5 ms, so `storm-zones` and the
  separate machines run at the floor.
- The floor is low in a storm. A path's probe already sees only its share of a busy link, and is then divided again. A rate that is measured per server would avoid that.
- Paths that share only an uplink are not counted, nor are those of other shards. Their floors can exceed it, and the least round trip can then follow their queue up to the transport's window. That was not measured.
- A lane has at most 8 MiB in flight, so two sources deliver at most 840 MB/s over 20 ms. The drawn volumes are too small to show it.
- Nothing yet bounds a rebuild by the shard's load.

## What a model tester found

Commits d6f1189a, 08d06ec0, 28b2e5b3 and 71d9762f have the rejected designs. They are in the history of main, but not in its tree.

- **A shared uplink keeps a standing queue,** as suspected above. With `matrix --bottleneck uplink --unknown-network --window-seconds 4 --volume-mib 32`, the write p50 rises from 0.6 to 9.4 ms,
  and the p99 from 2.7 to 19.6 ms, against 4.2 with a configured network. Under the heavy load it rises from 45 to 215 ms. The queue hardly grows in a rebuild four times as long. 5d5b333d was not compared.
- **The property is weaker than a third of the hardware's rate.** Its allowance of 0.1 s exceeds the transfer in about 26 of the test's 48 seeds, so the median seed would pass at 16%.
  It needs larger volumes, or a bound on the rate of the copy alone. Seeds 123 and 7003 (32 MiB) miss it, at 3.03 and 3.04.
- **Under a CPU quota, background work can get less than a tenth.** Guests use the credit while the background scheduler defers its turn. A separate model gave 1.7 to 6.7% for quotas of 0.3 to 1 core.
- `delay_guests_by_the_cpu_time_of_a_rebuild` has one seed, and needs a ratio above 1.1. It gave 1.099 at 59428df7, before the floor, and passes unchanged with it. The cause was not traced.

## After the last two changes

Three alternating runs of 1636a0f1 and 5d5b333d, as medians. The [manual](../docs/performance.md#on-one-machine) lists each run. `storm-default` was not repeated.

| Case | p99 ratio (ms) at 5d5b333d | At 1636a0f1 | Seconds at 5d5b333d; 1636a0f1 |
|---|---|---|---|
| `storm-fifo` | 1.47 (3.92) | 1.41 (3.68) | 17.4; 17.1 |
| `storm-priority` | 1.23 (3.34) | **1.32 (3.51)** | 14.2; 12.8 |

The queue of 3 ms has not undone the loss with priority queues. The rebuild is a tenth faster, and its guests pay for that.
