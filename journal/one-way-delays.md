# One-way delays, and lanes that move

## Problem

With the [first rate controller](rate-controller.md), rebuilds over slow links took 2 to 7 times their limit while no link was half
used. "p99" below is over the matrix's target and "time" over its limit; the goals are 1 and 1.5. All figures are single runs. The
simulated ones are deterministic. The real ones ran on 8 cores of a busy machine with a file system in memory, so they only guided the search.

## Finding the causes

| Experiment | Result | Conclusion |
|---|---|---|
| Simulated, with the true capacity instead of the estimate | Time fell only from 1.89 to 1.81, from 1.61 to 1.57 and from 3.15 to 2.78 | Without noise, the estimate is not the problem |
| Traces of that run | One server sent five lanes to the end, while another had finished its only one after 2 s | Sources must be rebalanced |
| A trace of real processes (time 3.77, p99 1.83) | 20 to 30% of all intervals counted as delayed, at any rate. Capacities wandered between 9 and 75 MB/s on links of 30 | With noise, the signal is the problem |
| The same trace | Lanes sent 1 to 2 MB/s under a limit of 30 | The window had collapsed |
| Simulated, base lanes at their minimum share | p99 was already 1.38 and 1.50 times the floor | The log lane and the proof cost that much on a FIFO |

The old signal was the round trip of appends. It includes the backup's flush and two wake-ups, and it does not say which direction
is full, so each congestion lowered both capacities. The window was the delivery rate times a fixed duration. Whenever the mean round trip
exceeded that duration, for whatever reason, the rate fell and the window with it.

## Options for the signal

| Option | Why not |
|---|---|
| The kernel's TCP round trip | It excludes the flush but still has no direction |
| A timestamp on every message | It costs the guests' path even without a rebuild |
| One-way delay over a long-window minimum, as in LEDBAT | A clock that slews for a second looks like a queue for minutes |
| **Probes during rebuilds, with the clock offset clamped by each round trip** | Chosen. One number per peer, and no constant for drift |

Only the last was built. It removed the controller's paths and their vote.

## Steps

Simulated, as p99 / time:

| Step | Link, steady | Link, burst | Priority, heavy | Uplink, heavy | Shared NIC, doubling |
|---|---|---|---|---|---|
| Before | 0.85 / 1.89 | 1.02 / 1.61 | 1.30 / 3.15 | | |
| Probes and moving lanes | 0.95 / 1.74 | 1.15 / 1.55 | 0.83 / 2.72 | 1.14 / 1.69 | |
| The window also covers the mean round trip's excess over the recent least | 1.01 / 1.83 | 1.26 / 1.43 | 0.95 / 1.37 | 1.16 / 1.75 | |
| Growth slows with each confirmation, recovers with time, and resumes when the link carries more without a queue | 1.01 / 1.27 | 1.17 / 1.47 | | 1.24 / 1.47 | 1.21 / 1.25 |
| Half the threshold's offset, bursts of 1 ms instead of 2, and a queue of 0.8 ms instead of 1.5 (kept) | 0.89 / 1.43 | 1.02 / 1.53 | | 1.13 / 1.69 | 0.88 / 1.60 |

All rows after the first also had another placement hash, and the last two are of a later commit. With real processes, the first two
steps together took the steady link from 1.83 / 3.77 to 1.16 / 1.28, though with smaller volumes. The last two took the link after a burst from 1.32 / 2.04
to 0.92 / 1.40: delays during the burst had confirmed a read capacity of 9 MB/s, which then held four lanes for 9 s.

For disks, a delay that ends after one interval without a backoff now raises the threshold. Its gain was not measured alone.

## What did not help

| Change | Result |
|---|---|
| Backing off after one interval instead of two, with slower probing | p99 3 to 13% lower, time up to 13% longer |
| Intervals of 50 ms | The uplink's p99 rose from 1.24 to 1.64 |
| The tolerance for noise on links too | p99 2 to 6% higher |
| 70% or 90% of the spare capacity | 1.04 / 2.11 and 1.50 / 1.47 after a burst |
| Taking the least round trip over 80 ms instead of 20 | Within 8% either way |
| A window of at least 1 MB/s times the mean round trip | The uplink's p99 rose from 1.16 to 1.64 |

## Wrong guesses

- One server shared no volume with the failed one, which looked like a weak hash in placement. With the old hash, 48 volumes on six servers use all 20
  possible sets, so the change was dropped.
- Overshoots while probing seemed to cause the remaining p99. With the true capacity it is nearly as high.

## What remains

- The minimum share is a rate limit, and the window can hold a lane below it. On two saturated cores, one lane ran at 0.5 MB/s. The last
  row above would prevent that, at the guests' cost.
- With real processes, `link-priority-aged-heavy-1500` did not finish in 60 s, and its p99 was 8.7 s. One server's link was full
  while it sent almost no base lane: its guests' writes and their third copies exceeded it. No pacing helps; a primary would have to move.
- One rebuild beside its busy guest reaches only about 95 MB/s without any limit, and hardly more without pacing. Its waits are spread over
  the window, the target's disk and the proof. The cause was not found.
