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
[scale.md](first-release-scale.md#a-year-of-failures) has the table. At 25 MB/s the delay hardly matters for redundancy, because a rebuild
outlasts most outages; at 370 MB/s it does. The first criterion, under 20% more time below three replicas than at one minute, held
at an assumed 200 MB/s but fails at the measured rate (33%). What risks data is the time below two replicas, and five minutes adds
0.02 s to that while it halves the placements. Fifteen minutes suits a fleet with slow rebuilds.

## Wrong guesses
- The year model first silenced the controller's timers with a failure timeout of a century. That also scaled the retry backoff, so a
  volume whose learner failed could wait for the rest of the year: degraded time was not monotonic in the delay (175, 171, 194 minutes).
  It now uses the real timeout and advances in steps that the controller takes for a pause.
- One 5 s failover was the benchmark's own bug: a simulated server missed the news of its peer's death.

## Four times the target
A leader change at 9,600 servers did not converge in 100 s. Each row is one run on an 8-core machine, after the rows above it.

| Finding | Change | Result |
|---|---|---|
| The new leader stepped down every few seconds. Handshakes with a 2 s timeout, Raft and the core shared a thread, and a snapshot was encoded under the core's lock | Standby connections to all controllers, ordered by term, instead of pings. Thread pools for Raft and for handshakes. Snapshots by replay, in their own file | 3.6 s. Not measured separately |
| The idle leader used 0.85 cores, over half in the kernel | Reply to a heartbeat only with changed settings, or every 10 T | 0.53 cores; volume creation from 276 to 145 s |
| 45 distinct sources for 52 rebuilds. The samples for a volume's replicas lay at fixed distances, because the mix was linear | A nonlinear mix | 51 of 51 |
| A rebalancing round held the core for 3.9 s at 2,400 servers | Skip sources without a lighter target, and bound a round | 0.14 to 1.0 s. The last, tighter bound was not measured |
| A partition of a third made one turn of the loop take 10 s | Drop repeated requests and commands | No visible gain alone |
| Every heartbeat that crossed an update got all 50 configs, and the leader took its own delay for a pause that ended the mass outage, so it placed over 20,000 replicas | Resend only on a mismatch that repeats. Keep counting unreachable servers during a pause | None placed, but `status` still timed out |
| API requests needed several turns of the loop | Their own threads. Ignore unchanged reports in a mass outage | `status` in 1.2 s; healed in 76 s |
| A rack and the leader: 6.4 s, with 256 connections taken per turn | A queue for the whole fleet | 5.1 s |
| A cold start took 282 s and 18 GiB, and placed 596 replicas: 480,000 members repeat their seal reports five times per second | Repeat after half of the request's age, up to 2 T | 53 s and 2.7 GiB, and none placed. The partition healed in 51 s |

Sharding the volumes over several Raft groups was not needed at the target, and was not built. It is what would remove the one
core thread as the limit.

## Separate machines
The first schedules were wrong twice: one ended before the read-back, and one started the load before half of the clients had
filled their volumes. With the pacing of `f8d6803`, every rebuild on these saturated machines ran at its floor of 1 MB/s until
the load ended.

## Four times the target, again
At 9,600 servers a leader change took 4.0 and 8.1 s, a partition healed in 53 s, and a cold start in 195 s (`0fa271a`, one
run). Each row is the runs on two 8-core machines after the rows above it. The changes of one row were not measured separately.

| Finding | Change | Leader change, s | Partition, s | Cold start, s |
|---|---|---|---|---|
| Raft waited 1.1 to 1.4 s for a leader whose process had exited. A server's first heartbeat made its 50 volumes dirty. A status and each admission pass visited every unsettled volume | Followers hold a request open to each peer, and campaign when it refuses connections. First contact marks only tracked volumes. Indexes of conditions and of candidates | 1.5 to 2.1 | 27, 38 | 31, about 170 |
| The core's thread mostly cloned and encoded configs: when it was behind, every heartbeat and request looked like a lost update | A budget of 10,000 repeated configs per timeout. The connections get their own thread. Conditions are refreshed only by a status | | 17, 18 | 36, 30 |
| A faster loop wrote more, smaller entries, so all three controllers built snapshots for half of the time | Snapshots follow the count of commands, in proportion to the volumes. The core takes all waiting messages. Reads pause 1 ms after heartbeats, which took the idle leader from 0.74 to 0.53 cores | 1.4, 1.6 | 18 | 117 |
| That row had moved the filter of repetitions to batches too small to contain any | Filter per turn again, and remember seal reports for 10 T | | 16, 27 | 19, 69 |
| Repeated requests filled the queue of commands, whose overflow dropped registrations | Merge repetitions while they wait for Raft |  | 11, 22 | 19, 89 |
| On the slower machine, each turn repeated 65,000 pending commands whose timeout had passed, and Raft got the core once per turn | A command's timeout grows with the commands ahead of it. A turn ends at 16,384 commands | 1.5, 1.6 | 11, 18 | 11, 16 |

The wrong guess was that the full scans caused the slow healing. Removing them fixed the leader change, but the healing was a
congestion collapse, and each of its feedback loops showed only once the previous one was gone. Followers keep no observations:
a takeover costs one heartbeat per server, so copying them was not needed.

## Throughput on separate machines
Machines differ by up to 2x, so the same 24 one-core servers ran as one cluster and as four clusters of six. Each row is one
run of 10 s with 50 volumes at depth 2 per gateway, or 24 at depth 4. Packets are those that a server receives per request.

The servers are the limit; the gateways are 45% idle. Of a server's core, `tervol` has 20 to 26%. The tunnel, the virtual
devices and the host's throttling take the rest, and follow the packets. Replicas and primaries were even. So the loss is
batching: among six servers 13 volumes share a connection, and among many servers one or two.

| Design | Requests/s per server, 50 x 2 | Packets | 24 x 4 | Packets |
|---|---|---|---|---|
| Six servers | 1,684 | 1.8 | 1,857 | 1.6 |
| Six servers, no heartbeats or pings on busy volumes | 1,704 | 1.7 | 1,725 | 1.6 |
| 24 servers | 1,058, 1,116 | 3.3 | 1,276 | 2.6 |
| No heartbeats or pings on busy volumes; kept in the rows below | 1,174 | 3.1 | 1,352 | 2.4 |
| `TCP_QUICKACK` off after each read | 1,131 | 3.2 | | |
| One backup gets batches every 100 ms | 1,141 | 2.7 | | |
| One backup on one of two partners | 1,233 | 2.7 | 1,424 | 2.1 |
| One backup on one of four partners | 1,252 | 2.8 | 1,367 | 2.3 |
| Four partners, and batches to the other backup | 1,370 | 2.0 | | |
| **Two partners, and batches to the other backup** | 1,532 | 1.7 | 1,603 | 1.4 |
| Copysets: all replicas among neighbors in the ring | 1,514 | 1.9 | 1,650 | 1.7 |

Neither half of the chosen design gains much alone, because one unshared connection per volume still sets the pace of the event
loop. Copysets are as fast and simpler, but leave a dead server's 50 rebuilds with about six sources. With partners the third
replica is scattered and serves the base lane, and a replacement goes beside that replica, so sources and targets stay distinct.
Batches to one backup cost six servers 5% (1,612), so a server defers only with six or more backup servers. The variants were
temporary edits and are in no commit.

The costs: under overload the third copy lags by up to 100 ms, and a dead partner stalls requests for up to 100 ms. Two adjacent
servers that fail together share about 17 volumes, not one. The year model shows no change from that: 0.09 to 0.26 s below two
replicas with partners, against 0.09 to 0.39 s without. A failover may elect the replica outside the pair, which loses the gain for that volume until
its next election; `rebalance` ignores pairs. All figures are from fresh clusters.

Skipping heartbeats broke a scenario: a backup that serves a base lane waits for the commit LSN, which a heartbeat carries.
A volume with a rebuild therefore keeps them.

## Recovery on separate machines
Each row is one run with 50 replicas of 16 MiB per server, under the open loop. Guests' round trips there are 10 to 25 ms.

| Finding | Change | Servers | Recovery |
|---|---|---|---|
| Lanes ran at 0.15 to 1 MB/s with windows of one or two 8 KiB chunks. The learner held receipts for up to 100 ms, because guests' bursts filled its virtual queue | | 24 | 119 s |
| | A larger minimum window and larger chunks; a minimum rate of 4 MB/s as well | 21 | Over 38 s, both |
| | `df0406c`: credit for late wake-ups | 21 | Over 36 s |
| | The virtual queue, the window and the chunk grow by the part of the normal round trip beyond 4 ms | 21 | 20 s |
| No gain from more servers. The slowest rebuilds had their primaries on the dead server's two partners, and a primary reads its whole volume for the proof | | 96 | 21 s |
| | Hand the primary to the scattered replica before its session starts | 96 | 8 s |

The last cause was the partner design's own flaw. The simulated fleet showed distinct sources and targets all along, because its
servers read nothing. The handover also puts the primary into the new pair.

Four attempts gave no figure. In two, the fill ended after the start time. In two more, the servers reached the previous run's
controllers and then refused the new ones. Among 96 servers, 10 to 15 sessions per run are still started for the destroyed server
before the controller counts it as lost.

## The second election after a power loss
A gateway keeps idle connections to its volumes' earlier primaries. After a power loss such a connection is reset at its first
use, and the gateway reported the new primary for that. It now ignores the first reset from a primary that has not answered yet.
One power loss of all servers caused 7 elections on 4 volumes before, and 4 on 4 afterwards. With 50 volumes per gateway no
connection is idle, and the first attempt to reproduce it failed.

## One server per disk
The target's 2,400 machines may hold 20,000 servers. `tervol-fleet control-plane --servers 19800 --workers 8` ran on an idle 32-core
virtual machine, whose limit of 20,000 descriptors per process allowed no more. There were 40,000 volumes and eight servers per host, and every
heartbeat had a space and a performance report. Each figure is one run; the planned operations were not run at this size.

| Step | Result |
|---|---|
| Idle leader | 0.9 cores and 545 MiB; `status` in 8 ms |
| A server, a host or a rack is killed | All failovers in 0.04, 0.08 and 0.07 s |
| The leader is killed with the server or the rack | 1.8 and 1.9 s |
| A host falls silent | 1.1 s |
| A host and the leader fall silent | 3.9 s |
| A third is cut off for 30 s | Healed in 4.8 s; no replica placed |
| Cold start over 30 s | Healed 0.9 s after the last start; no replica placed |

Each failure caused one election per lost primary and one placement per lost replica. In these runs, a bug of the benchmark left the
connections of killed servers open. Their peers reacted at once, but the leader saw only silence, and first started three sessions per replica in vain.

On a machine with three times more work than cores, the fleet could not be created. The leader fell behind, pinged every server whose
heartbeat was late at each sweep, and found all of them offline. With the answers, that is four times the messages of the heartbeats.
It now pings only if its timeout is below the default, since no server's heartbeats are slower than those of the default. The overloaded
run was not repeated, and on the idle machine the change made no clear difference. The leader needs a core of its own at this size.

The year model had become slow with the balancer, which compared every server with 32 targets in each round while an unavailable server was
emptier than the rest. A round now ends at the first source without a target. Ten simulated days take 12 s of CPU time instead of 26, with
equal results.

## A fleet restart
`tervol-fleet year --restart-absence` takes 60 racks of 160 servers through the steps of `server restart`. Its inputs are the measured rebuild rates of 370 and 82 MB/s, and an absence of 10 s:
a real server with 1,000 replicas was healthy 0.8 s after its start. The failure rates are assumed. Each step takes at least 2 s, and each catch-up needs a session.

| Absence, rebuild rate, seed | Hours until safe to stop | Absent | Catching up | Total |
|---|---|---|---|---|
| 10 s, 370 MB/s, 0 | 0.56 | 0.20 | 0.81 | 1.56 |
| The same with seeds 1 and 2 | 0.11, 0.36 | 0.20 | 0.49, 0.48 | 0.80, 1.04 |
| Seed 0, and a rack that is blocked for 30 s goes last | 0.18 | 0.20 | 0.50 | 0.88 |
| 10 s, 82 MB/s, 0 | 1.34 | 0.20 | 0.50 | 2.04 |
| 3 minutes, 370 MB/s, 0 | 0.98 | 3.03 | 1.10 | 5.11 |

A failed server shares a volume with most racks, so each outage blocks the loop until it returns or is rebuilt. That was expected to miss the target unless blocked racks go last, but does not.
It does exceed the step timeout of 20 minutes: once in the first run, and three times at 82 MB/s.

With kept members, the model replays each server's missed writes at one rate and waits for the first rack's verification; [the figures](../docs/performance.md#a-fleet) replace those above. Reboots are dominated by each rack's busiest server.
A run with absences of 10 minutes was stopped after 20 minutes of CPU time.
