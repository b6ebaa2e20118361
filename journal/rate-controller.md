# One rate controller for links and disks

[one-way-delays.md](one-way-delays.md) later replaced the signal for links, and addresses part of what remains below.

## Problem

The pacers of [rebuild-pacing.md](rebuild-pacing.md), [link-capacity.md](link-capacity.md) and [disk-pacing.md](disk-pacing.md) had
separate estimators for links, gradual disks and throttled disks. The link pacer took the second before a rebuild for normal, so after a
burst it tolerated 40 ms of queue. The disk pacer blamed every slow WAL write on the rebuild.

Below, "p99" is the worst affected write p99 over the matrix's target, and "time" is the rebuild time over its limit. The goals are 1 and
1.5. Unless marked as simulated, figures are single runs on 8-core virtual machines, of which the hypervisor withheld 0 to 26%. They guided the
search and prove little alone; traces of the controller's state decided. Several steps changed more than one thing.

## Options

| Option | Outcome |
|---|---|
| No estimator: priority and a small fixed window | Kept as the inner bound. Alone it saturates a throttled disk, where each excess ends in a stall of up to 100 ms whatever the window |
| Paired pauses | Not rebuilt. An earlier prototype never flooded, but took 3.9 to 11 times the limit. Servers on one uplink would also have to pause together. Its idea remains: a delay that persists at the minimum share is not the rebuild's, and raises the reference |
| Delay over a long-window minimum, with grants from the receiver | Chosen, with the old virtual queue as its actuator |

## Steps

| Step | Change | Result |
|---|---|---|
| 1 | Root mean square of all delays; the reference is at most 1.5 times any interval's; congested if most paths are delayed | The older main job with 24 volumes on 40 MB/s links: p99 over no-fault 1.47 and 1.14 in 33 and 47 s; the old pacers 2.08 and 2.10 in 31 and 23 s. The reference sank to the best interval, so many intervals without a rebuild counted as delayed |
| 2 | The reference is the median, at most three times the long-window minimum | 4.3 and 3.7 in 22 and 23 s. In disk storms the lanes waited for the link's controller, because an append's round trip includes a flush |
| 3 | The harmonic mean for links | Link after a burst: p99 1.42, time 2.0. An uplink at 80% load: a p99 of 54 s |
| 4 | A lane that its own log lane has delayed no longer bypasses the controller | That uplink: p99 3.3, with a benchmark that had also lowered its load |
| 5 | A confirmed capacity outlasts two congestions at lower rates; a lane's queue is 1.5 thresholds instead of two plus two round trips | Simulated link after a burst: p99 from 1.76 to 1.18, time from 1.61 to 1.57 |
| 6 | A disk's threshold includes 1.5 ms for the bulk transfer in progress | Simulated disk of 60 MB/s: time from 9.0 to 3.3, p99 from 2.9 to about 4 |
| 7 | Sources are balanced by their number of lanes | With step 6 and the constants below, a simulated link's time fell from 1.92 to 1.64 |
| 8 | A link is congested only if over 80% of its paths are delayed; guests' own saturation teaches a disk's limit; growth follows use | Throttled disk after a burst: p99 from 17 to 0.93 at a time of 1.5. Steady link: time from 4.4 to 2.1 |
| 9 | The median no longer keeps what a burst added to it | Link after a burst: no clear gain by itself. A unit test shows the defect |
| 10 | 78% of the spare capacity and 70% of the paths, instead of 85% and 80% (kept, with 80% and 70%) | That link: p99 0.81, 0.95 and 4.9 at times of 1.7 to 1.8, against 1.45, 2.6 and 15 at 1.5 to 2.0. Guests come first |

Single changes after step 5, simulated, as p99 / time:

| Variant | Link, steady | Link, burst | Uplink at 80% | Shared NIC | IOPS |
|---|---|---|---|---|---|
| None | 0.87 / 1.92 | 1.18 / 1.57 | 1.04 / 1.89 | 1.04 / 2.13 | 1.58 / 2.30 |
| 4 KiB chunks and 87% of the spare capacity, instead of 8 KiB and 80% (kept, with 85%) | 0.81 / 1.70 | 1.01 / 1.75 | 0.90 / 1.85 | 1.01 / 1.57 | 1.69 / 1.82 |
| A queue of one threshold, and 87% | 0.82 / 1.70 | 1.06 / 1.64 | 1.12 / 1.67 | 0.99 / 1.89 | 1.57 / 1.79 |
| Slower writeback, and a lead of 8 regions over the proof | 0.91 / 1.93 | 1.09 / 2.00 | 1.18 / 1.91 | 1.07 / 1.96 | 1.59 / 2.11 |
| Bursts of 0.3 ms instead of 2, and a lower disk threshold | 0.94 / 1.91 | 0.97 / 2.01 | 0.94 / 1.82 | 1.13 / 1.87 | 1.34 / 3.36 |
| A first estimate four times as high (kept, at twice) | 0.85 / 1.56 | 1.04 / 1.88 | 1.14 / 1.68 | 1.14 / 1.70 | 1.74 / 1.29 |

## Convergence

`scripts/bench-rebuild uniform` writes at 82% of the learner's link, so a few unused percent cost much time. The old pacers reached 1.05
times the optimum with a special case for a learner without guests.

| Variant after step 9 | Time over the optimum |
|---|---|
| None | 1.17, 1.17 |
| The link's controller never backs off | 1.08 |
| A lane's queue of 5 thresholds; of 20 | 1.29; 1.25 |
| Both: no backing off, and 20 thresholds | 1.04 |
| Pacing off | 1.04 |
| Backups report their disk's delay, and the primary subtracts it from each round trip (with step 10) | 1.18 |

The source has two paths here, and one crosses the learner's full link. Any scatter on the other then completes the vote. The last row
shows that the backup's disk is not that scatter. It gained nothing clear in nine matrix runs either, and was dropped.

## Wrong guesses

- *One statistic serves both resources.* A link's queue delays every packet and noise delays a few; a throttle delays a few too. The
  exponent of the mean is therefore a parameter.
- *A majority of delayed paths locates the queue.* With four peers, one congested neighbor and ordinary scatter make a majority. A real
  30 MB/s link was held at 8 to 12 MB/s that way.
- *Congestion far below the estimate has another cause.* That discarded what a ten-second burst showed about a throttled disk.
- *Two congestions at one rate confirm a limit.* Not at the minimum share or without a rebuild, where the rate is the guests' own.
- *A limit that makes a transfer wait is in use.* Short bursts grew a read limit to 150 MB/s on a disk of 60.
- *The store alone knows whether a guest is active.* It took a learner's log lane for one and paced the checkpoints, whose least rate
  had also gone from 24 to 8 MB/s. A learner's crash then cost up to 7.3% of the volume, over the limit of 5% in three of four runs. The
  old rate alone left one of four; with the server's knowledge of guests too, eight runs cost at most 1.4%. The published figures
  precede this fix. Nothing bounds the copy's lead over the last checkpoint, so a learner with guests may still exceed 5% of a small volume.
- A failing model test was first read as a poisoned reference. It was the test with heavy noise. The slow rise of the minimum dates
  from that mistake, and stayed because it bounds what a burst can teach.

## Against the old pacers

The short main job on an idle 32-core machine, alternating. It includes every other change between the commits.
[flow-control-results.md](flow-control-results.md) has the matrix.

| | 5c46859 | 72efda0 |
|---|---|---|
| `p99_ratio` | 4.20, 2.25, 1.74, 1.38 | 2.46, 2.67, 3.33, 2.50 |
| Full redundancy, s | 26.3, 17.3, 11.8, 19.6 | 8.3, 9.9, 11.7, 9.0 |

The rebuild takes half the time. The headline's median is worse, though within the old range.

## What remains

- Finding a limit costs two overshoots per server and direction. That is most of a 15-second storm, and little of an hour's.
- On 30 MB/s links, guests' p99 rises 1.5 times before the busiest link is 85% used. No setting tried met both goals reliably there. A lane
  keeps its source when other lanes end, so a storm's last lanes share one link while others idle. Moving lanes was not built.
- A volume that wrote a burst has seconds of its own requests queued. Its log lane is a third copy, so they drain later than without a
  rebuild. The two runs whose samples were read had all their slow writes in that first second; their p99 was about 500 ms.
- Bulk disk transfers have 256 KiB at any speed, which is 4 ms on the simulated 60 MB/s disk. Sizing them by the capacity would shrink
  them without end on a disk that limits requests. Sizing them by the peak rate was not built.
- Nothing measures CPU contention directly. It shows only when it lengthens nearly all round trips.
