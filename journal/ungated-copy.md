# A copy that waits only for hardware

## Problem

One rebuild beside 5,000 skewed writes/s ran at 21 to 100 MB/s, against over 400 when idle. The coalescer held the log lane back for up to 4 s, the digests
travel in that lane, and the copy could lead the proof by 256 regions: 64 MB/s. Without rewrites it could lead the learner's last checkpoint by 3%.
One member sent everything, so in a storm the sources' links were 19 to 83% busy.

## Changes

| Change | Rejected, without being built |
|---|---|
| The log lane omits only payloads that are still unsent when their overwrite commits | A shorter delay. Any delay also takes retained log from bursts |
| The copy never waits for the proof. Unproved watermarks already keep what an interruption would lose | |
| The learner schedules its own checkpoints, and the copy waits for one only under `--max-rate` | A lead of 0.25 s at the measured rate, which falls to its floor once a checkpoint takes half of that. Logging merged versions in the WAL |
| The primary assigns ranges of about 20 ms to every member on demand | Fixed halves, which end with the busier member |
| The primary tells the learner which ranges are copied | Deriving that from the chunks, as before. A range without chunks leaves a hole, and holes exhaust the 32 watermarks |

Without a rate limit, a crash of the learner now repeats 2% of the copy plus what arrived during two checkpoints. On a small volume that can exceed the 5% that
was guaranteed before. A guest that rewrites a few blocks sends more over a slow link than before, until a backlog forms.

## Results

Simulated storms on 30 MB/s links (`tervol-sim matrix --bottleneck link --layout LAYOUT`, one seed), still with the delay estimators. The changes were
measured only together.

| Layout | Time over the limit: before | After | p99 ratio: before | After |
|---|---|---|---|---|
| `full` | 1.62 | 1.47 | 1.31 | 1.37 |
| `thin` | 1.50 | 1.45 | 1.39 | 1.40 |
| `aged` | 1.59 | 1.54 | 1.40 | 1.44 |

Single runs of the rig at a load average of 60 to 90, so they are noisy: `single-loaded` with 2 GiB ran at 166 MB/s, limited by the link estimator, and at 191 with
`--pacing off`. It retained 0.6 and 2 MiB of log. `convergence` with 192 MiB took 1.21 times the optimum. `single-idle` with 1 GiB ran at 409 MB/s.
There the learner's shard thread was busy for 1.9 of 2.1 s: copies took 0.38 s, decryption 0.11, checksums 0.17 and the bookkeeping of blocks about 0.2.

With transfer threads and the proof from checksums, `single-idle` gave 646 and 382 MB/s, for 2.4 and 2.5 CPU seconds per GB on the learner. Without the link
estimators too, it gave 321 and 343 MB/s (3.3 and 2.9 s), `single-loaded` with 1 GiB 146 MB/s, and `convergence` 1.19. The load average was 80 to 140, and all but the
first run reported `network` as their limit, so the lane's window is the next suspect. No function took over 6% of the learner's time in the first.
Skipping the search for a version that is appended to its region cut that search from 59 to 33 ms per GiB.

## A learner that stopped its guest

A rebuild beside a database once stopped all writes for 3 s. `single-bursts` did not reproduce that (longest stall 28 ms), so the cause is inferred from the code.
The guest waited for a learner until that had been silent for 0.33 s plus two round trips. A round trip includes the queue of 4 MiB, so after a burst it can exceed a second.
The allowance now covers only the next append's share of that round trip. The scenario `stop_waiting_for_learner_that_stalls_behind_a_long_queue` has round trips of 1.5 s.
The first version of this change also made guests wait for a bypassed learner, which four scenarios in `slow_servers` caught.

## Moves

An eviction ends a move, and its learner was removed once the set had three members again. Now the move continues with whichever learner remains: its
target, or the evicted member if the target has replaced that. Maintenance ends only the session.

## The time estimate

The total was often below the longest row. Raising it to that row was wrong: the median error in the three storms above rose from 30, 21 and 77% to 721, 399 and
1,283%, because a row extrapolates a session that will speed up. Rows are now limited to the total: 120, 36 and 103%. The rest came from counting one
sender's lead over another as unproved work, which a session younger than 10 s no longer does: 59, 19 and 49%.
