# The control plane at fleet size

## Problem
The core alone handled 9,600 servers in milliseconds ([control-plane.md](control-plane.md)), but that test had no Raft, TLS or
sockets. `tervol-fleet control-plane` adds them. All figures are single runs on a shared 32-core machine at a load average of 19 to 50.

## What broke
| Finding | Change | Result |
|---|---|---|
| A partition of a third of 2,400 servers for two replacement delays placed 24,681 replicas, and a cold start 16,840 | Postpone replacements while over 10% of the servers, in several racks, are lost. Count the delay again from the end of that | 0 and 0 |
| A leader change added 7 s, and the new leader began thousands of elections for servers that had not reconnected yet. P-384 arithmetic led the profile: it is rcgen's default | P-256 keys. No failover on silence alone during a mass outage | 2.0 to 2.8 s. Not separable from a release build and a move from one worker process to four |
| At 9,600 servers both followers and all workers were at 100% CPU. A busy leader looked silent, so every node dialed the followers, cancelled at the next reply, and dialed again | After a false alarm, tolerate 3 T of silence for 30 T. Ping once per interval, not at every check | Workers near 30%. They also skip idle retries since this change |
| The leader then spent 45% of its time polling connections that had data but returned nothing. Tokio's budget serves 128 sockets per poll and wakes the rest again | Run each batch unconstrained | From about 140 to 500 volume creations/s; the profile became 65% kernel |

Also considered for mass outages, by reasoning only: a cap on concurrent replacements still copies volumes that would have caught up
in seconds. Holding back only volumes with two survivors leaves 22% of all volumes eligible when a third is cut off.

## Planned moves
Removing first and rebuilding afterwards needs no fourth member, but runs on two copies for the whole rebuild. Swapping in one step
needs a new rule. Promoting and then evicting reuses the existing rule twice; its cost is a seal quorum of three for a few commits.
3,000 simulator seeds made 1,932 moves and 33 elections among four members.

Rebalancing first walked each source's volumes in ID order. All sources then chose the same volumes, the three new servers of the test
shared them, and one kept 12 primaries against a mean of 8. The order is now a hash of volume and source.

## The default replacement delay
[performance.md](../docs/performance.md#a-year-of-failures) has the table. At 25 MB/s the delay hardly matters for redundancy, because a
rebuild outlasts most outages; at 200 MB/s it does. Five minutes is the longest tested delay that adds under 20% to the degraded
time at both rates, and it halves the placements of 60 s. Fifteen minutes suits a fleet with slow rebuilds.

## Wrong guesses
- The year model first silenced the controller's timers with a failure timeout of a century. That also scaled the retry backoff, so a
  volume whose learner failed could wait for the rest of the year: degraded time was not monotonic in the delay (175, 171, 194 minutes).
  It now uses the real timeout and advances in steps that the controller takes for a pause.
- One 5 s failover was the benchmark's own bug: a simulated server missed the news of its peer's death.

## Open
A leader change at 9,600 servers did not converge in 100 s. The new leader stepped down every two or three seconds within one Raft
term, and closed 87,836 connections. The likely cause is that handshakes and first heartbeats starve Raft on the shared thread until
the quorum check fails, which closes every connection and starts the handshakes again. Next: run Raft and its RPCs on their own
thread, bound the concurrent handshakes, and repeat with more worker threads, which were saturated as well.
