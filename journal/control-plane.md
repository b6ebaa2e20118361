# Control plane

## Problem
Failover must take about two Raft commits, survive a leader change at any step, and run unchanged in a deterministic simulator.
The target is 2,400 servers and 40,000 volumes, and four times that.

## Shape
`ClusterState::apply` checks every safety rule against committed state. Each command names the epoch, config version, boot or
revision that it was based on, so the log may lose, delay or duplicate commands. The `Leader` holds only observations and derives at
most one command per dirty volume. There is no stored workflow to resume: a new leader reads the set of unsettled volumes and
continues. A property test replays every command of random histories and checks that no config changes.

## Decisions
**Who wins an election.** The first design elected the highest position of all reports, and needed a handover to move a primary that
only the gateway cannot reach: that primary usually has the longest log, and its report suffices alone. But a member is safe to elect
as soon as a quorum of confirmed reports is at or below its position, since the other reports could as well have been late. The leader
now lists all safe candidates and prefers the handover target, then anyone but the deposed primary, then the highest position. One
rule covers planned and unplanned moves. It waits, for half a failure timeout, only when the intended winner is not yet safe and
a reachable voter has not reported. A killed primary causes no wait.

**The last primary's report.** The first version tested the report's `led_epoch`. The model check found a deadlock: with both backups dead,
the next election can start before the winner learns of its own, and it then never reports that epoch. The state now keeps the winner's
boot ID and compares that.

**Replacing a member that is still in the set** needs the primary's report that it is unreachable. The controller's own view would
start rebuilds whenever the controller is the one that is partitioned.

**A controller with an empty directory** has forgotten votes and acknowledged entries, and openraft leaves that to the application.

| Option | Result |
|---|---|
| Initialize if no peer is initialized | Deadlocks at first start: one member initializes, and the others conclude that they were wiped |
| Join at once, but refuse votes until caught up | Accepts appends from a leader that it had voted out |
| Explicit bootstrap flag | A flag left in a unit file creates a second cluster |
| Random directory IDs (chosen) | Directories that were all empty at once are the founders. Any other stays out of Raft until the leader commits a barrier without it, stores that leader's vote, and votes after applying the barrier |

These were rejected by reasoning, not by tests. The cost is that the first start needs all members.

**A controller with an older directory** looks like any restarted one, so every restart is treated as suspect.

| Option | Result |
|---|---|
| Require the barrier at every restart | A restart of all members, or of one while another is down, never ends |
| Wait for all peers, then compare logs | Safe, but a restart with one member missing never ends |
| Peers record each directory's version | Misses a copy that is newer than the record, although all members are there to ask |
| Compare logs, give up on a peer after 3 T unless a record shows a rollback (chosen) | Leaves one double fault, which equals a legitimate restart in every observable |

These too were rejected by reasoning. openraft by default resumes the leadership that a stored vote names, which on an old copy would
reuse log IDs; that is now off.

**Raft storage.** The log is cached in memory and flushed by an ordered group-commit queue, so the leader replicates while it flushes.
The state machine is durable only as snapshots. openraft's storage suite runs as a unit test.

## Measurements
`cargo test -p tervol-controller --test core -- --ignored --nocapture`: the core alone, with scripted servers in the same thread and
no Raft or sockets. Single runs of the dev profile (opt-level 2) on a 32-core machine at a load average near 45. A rack of 40 servers
dies, which degrades about 2,000 volumes.

| Step | 2,400 servers, full scan | 2,400, sample of 32 | 9,600, sample of 32 |
|---|---|---|---|
| Create 40,000 or 160,000 volumes | 10.4 s | 1.6 s | 8.0 s |
| 10 s of idle heartbeats | 22 ms | 29 ms | 101 ms |
| Fail over the rack's primaries | 31 ms | 43 ms | 37 ms |
| Place and admit all replacements | 320 ms | 89 ms | 140 ms |
| Status | 6 ms | 5 ms | 8 ms |
| First heartbeats to a new leader | 102 ms | 130 ms | 492 ms |
| Encode a snapshot (8.5 or 33 MB) | 71 ms | 93 ms | 312 ms |

Placement first compared all servers; at 9,600 servers that run had not finished after three minutes. It now takes the best of 32
suitable servers from a random start. Replicas per server, 50 on average, range from 46 to 55 and from 39 to 57.

On a local cluster (dev profile, no guest load, load average near 70), three `kill -9` of a primary gave 9, 6 and 5 ms to the proposal of
the new epoch, and 28, 28 and 222 ms to the proposal of its primary, by the event log's times. One more commit follows. The slow run
was not traced.

## Wrong guess
Answering every rejected request with the current config looked harmless. A rejected seal report was answered by the config that asks
for a seal, and the test's scripted server looped until it ran out of memory. Invalid reports of the current election now get no reply.

## Open
- Registrations and attachments share the 10,000-event log with proofs and can displace them.
