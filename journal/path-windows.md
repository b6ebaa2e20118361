# One window per peer, and peers for every server

## Problem

The first runs of [the known link capacity](known-link-capacity.md) on an idle machine, at 7eac75a4, one run per case with phases of 3 to 7 s:

| Case | Worst p99 in ms: no fault, rebuild | p99 ratio | Time ratio |
|---|---|---|---|
| `storm-priority`, 48 MiB | 2.92, 4.54 | 1.47 | 1.66 |
| `storm-default`, 40 MiB | 2.89, 20.3 | **7.07** | 1.53 |
| `storm-uplink`, 32 MiB | 1.91, 3.13 | 1.55 | 1.36 |
| `storm-heavy`, 16 MiB (A/A 1.25) | 15.8, 22.7 | 1.56 | Unfinished at 1.64 |
| `convergence-contended`, 256 MiB | 11.0, 13.5 | 1.31 | 1.23 |

- **Without a setting, the p99 grew from 7 to 24 ms as sessions followed each other.** By reading: a new lane took the others' queue for its least round trip, and tolerated as much again.
- **Two or three links set the time.** The survivors had copies of 31, 10, 32, 9 and 18 of the 50 lost replicas in one run, and of 1, 8, 45, 41 and 5 in another.
  Placement broke ties by a hash, but loads differ by a few bytes, so consecutive volumes repeated the same triples. The first guess, a bad order of sessions, was wrong.
- Ten lanes per server each had a small window, and so chunks of 4 to 8 KiB even on unlimited links.

## Roofline

A write crosses six queues of servers' links. At 100 MB/s, a chunk of 32 KiB takes 0.33 ms in each, on top of a p99 of 2.9 ms. Unrelated traffic in
priority queues alone gives a ratio of 1.27 (`control-priority`, 2.95 and 3.72 ms), so this benchmark cannot show 1.25 on full links.

## Choice

| Option | Verdict |
|---|---|
| A window per peer that keeps a quarter of the chunks timely | Chosen. Its least round trip outlives the lanes, and pauses that delay most chunks do not close it |
| A window that follows the mean round trip | Rejected on paper: it follows its own queue |
| One window per server | Rejected on paper: a slow peer would close it for all |
| Chunks of a quarter of the window | Failed: a chunk's transmission counted as a queue, and a 10 ms path reached 79% in the unit test |
| A random addition of up to one replica's weight to a server's load, for new volumes | Chosen. Existing volumes stay where they are |
| An ingress share of 85% instead of 95% | See below |

Simulated with CPU costs, 16 MiB volumes and one seed, as p99 ratio; time ratio. The window and the placement were measured only together.

| Case | Before | Ingress share 95% | 85% |
|---|---|---|---|
| No setting | 2.22; 1.39 | | 1.29; 1.55 |
| FIFO | | 1.24; 1.40 | 1.17; 1.52 |
| Uplink | | 1.71; 1.78 | 1.70; 1.86 |
| Guests use 80% | | 1.00; 2.40 | 0.97; 2.57 |

Admitting the busiest or the idlest volumes first changed nothing there, but that storm has fewer volumes than slots.

## The benchmark's own cost

A shaper's timer stayed on the core of the shard that had sent last. With the shapers on the packet cores, `storm-priority` costs 9.7 instead of 13 CPU seconds per GB, and the
fault-free p99 is the same. Its one run with default slots then gave a p99 ratio of 2.67, which is unexplained.

## Untried

`SO_MAX_PACING_RATE` on base connections; receipts handled by the base lane's threads; admission by the sources' remaining work; targets by their guests' ingress.
