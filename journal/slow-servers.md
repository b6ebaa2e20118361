# Slow servers and hedged reads

## Problem

A primary that was slow but alive was never replaced, and its volume stayed `healthy`. Two separate rules covered
followers: one for a backup whose appends were 100 ms late for 30 s, and one for a learner that copied eight times slower
than an earlier rebuild. Neither released the guest, which was paced to the slow follower.

## Who measures

| Option | Result |
|---|---|
| The primary compares its backups | Not built. If its own link is slow, both backups look slow, as in a busy cluster |
| The gateway compares latency with its history | Not built. It sees one replica only, and cannot tell load from a fault |
| Every pair of servers exchanges probes | Not built. Two servers share about one volume, so a server has 100 peers |
| Each server measures its own delays, and the controller compares them | Chosen. 50 echo rounds per second on a busy server, none on an idle one |

A server takes its own share of a round trip by omitting its worst peer. Loss needs the kernel's retransmission counter:
1% adds about 0.2 ms to a mean round trip by estimate, which is below the noise of a shared machine.

The primary role moves by a plain election. A handover pauses writes until the old primary has sent its backlog, which a
slow link makes long.

## Wrong guesses

| Guess | What showed it | Change |
|---|---|---|
| Four times the peers' delay, at a load that was once carried promptly, identifies a slow link | Simulator: with all links slowed equally, only the primary's has a queue, and it was deposed | Two peers transfer up to 1 MiB first, and must reach twice the suspect's rate |
| Equal disks saturate equally | 10x overload of one volume on equal disks: 700 ms at one member and 64 to 190 ms at the others, and an election | A disk is blamed only if twice its load was ever carried, and the factor grows with the peers' own queues |
| All servers of the four busiest volumes are peers | The same run still had an election: the idle servers of a light volume were the reference | Only volumes with a quarter of the busiest one's traffic count |
| The busiest disk can be judged like any other | Two or three overloading volumes on four disks, all limited after a fast fill: one election in most runs, over three attempts at a fix | While guests are throttled, a peer with a typical delay must store as much. Then 6 of 6 runs had none |
| A server that looks healthy as a backup can lead again | Seeds: the balancer returned the role to a slow link within 3 s | No primary from balancing for an hour |
| Any mean is evidence | 4 of 50,000 seeds: at one echo per report, a false election stranded a gateway that was cut off from the controllers | The excess must total 25 ms per report |
| Requiring four samples would fix that | A disk 100 times slower completed nothing for seconds, got no traffic for 29 s, and lost its suspicion | The age of the oldest log write is a sample, and a suspicion lasts a minute without reports |
| That age can replace the mean | Overload on a shared, busy disk: one server's oldest write of 1.3 s was compared with its peers' means of 20 ms, and 8 primaries moved | The age counts only if no write completed |
| A slow server keeps reporting | An evicted backup could not start its sessions, had no traffic, and was never flagged | A stalled session counts as a slow report |
| Peers always pass the link test | Separate machines with a round trip of 3 ms: 5% of loss was reported but caused no election, presumably for that reason | Loss needs no test unless guests are throttled, and the test compares one direction. Not measured again there |
| A read without hedging credit can stay on the local disk | At 50 IOPS it queued behind 256 abandoned reads: a stall of 5.1 s | It waits for credit: 110 ms |
| The rate that a server receives is a load that its disk has carried | Filling four volumes at a time on 12 equal disks caused elections, also in 3 of 10 simulator seeds. A lagging backup can receive more than its disk stores | The rate counts what became durable: 0 of 24 seeds |
| A delay matters only if it doubles the mean latency | Simulator, round trip of 3 ms, 500 requests/s: 1% of loss added 2 ms to the mean and was ignored, but the p99 rose from 10 to 170 ms | A loss of 0.5% always suffices |
| Half a second shows 1% of loss | A lossy backup was never flagged: only 50 segments per report flow to the other backup | The second path's loss is averaged over ten reports |

## Hedged reads

| Option | Result |
|---|---|
| The gateway asks a backup | Not built. The backup must confirm the epoch and learn the commit LSN from a quorum. It would hide a paused primary, but writes stall then anyway |
| The primary asks a backup for the data only | Chosen. The confirmation stays where it is |

The model was checked before the code was written: 3,488,553 states, and later 71,359,271 with two writes and a restart.
Each of the backup's three conditions has a counterexample without it.

| Hedging, alternating runs | Off | On |
|---|---|---|
| Read p99 in the first second of a primary disk 10 times slower, in ms (normal: 1.9 to 3.0) | 8.1, 7.0, 7.3 | 4.7, 4.6, 3.6 |
| p99.9 over 100 s of `noise`, on four machines, in ms | 24.3, 24.9, 31.1, 20.5 | 24.4, 24.5, 32.1, 23.6 |

Under noise, 0.3% of the reads were hedged and a fifth of those won. That tail is processor time and pauses, which hedging
does not hide. The mean difference of 4% is within the variation between runs. Hedging stays on.

## Results

`tervol-harness slow-server` on shared 8-core virtual machines, dev profile, one run each. Each cell has the read and write
p99 from 5 to 15 s after the fault over the normal ones, and the seconds until three replicas were on other servers. The
normal p99 was 1 to 14 ms, depending on the host's other work.

| Fault | Primary | Backup | Learner |
|---|---|---|---|
| Disk 10x | 1.3, 1.4; 37 | 1.1, 1.2; 41 | **2.6, 2.2**; 37 |
| Disk 100x | 1.1, 1.1; 47 | 0.8, 0.9; 44 | 0.9, 0.9; 36 |
| 1% loss | 1.5, 1.3; 88 | 0.7, 0.8; 39 | 0.9, 1.4; 38 |
| 5% loss | 1.6, 1.6; 37 | 0.8, 0.8; 37 | 1.5, 1.3; 35 |
| Link 1/100 | 0.9, 0.9; 37 | 1.3, 1.4; 36 | 0.8, 0.7; 71 |
| Half of the time | 0.7, 0.8; 37 | 1.7, 1.5; 36 | 1.6, 1.7; 37 |

An earlier build had 1.0 in the bold cell, and missed another: 5.1 and 4.6 for a learner that ran half of the time. The
learner's rebuild is limited to 1 MiB/s before the fault and unlimited after it, so that column includes the rebuild's own
cost. Disk 100x was repeated with the later rule for throttled guests: 1.6, 1.9; 0.9, 1.1; and 0.4, 0.5.

On six separate machines the hypervisor withheld up to 45% of the processor time, and the normal p99 was 19 to 42 ms, so
the ratios say little. Only the primary was measured in full, and before the changes for stalled sessions and loss.

| Fault | Result |
|---|---|
| Disk 100x | Moved in 2 s; 1.4, 1.3. Replaced after 42 s in one run, and not within 55 s in the other (stalled sessions) |
| Half of the time | Moved in 2 s; 0.7, 0.8; replaced after 42 s |
| 1% loss | 1.2, 1.3. Not detected, because it added less than the peers' own delays |
| 5% loss | **Missed**: not moved; 39, 37 |
| Link 1/100 | **Missed**: moved in 2 s, but the successor then showed a round trip of 27 ms itself, for an unknown reason |

With a round trip of 3 ms, the simulator restores the p99 within 5 s for all six faults of a primary in 119 of 120 seeds. In the other,
a disk 10 times slower was at the threshold and was found late: 2.3. The successor's round trip of 27 ms did not recur.

The bold cell was run twice more on a busy machine: 1.1, 1.2 with a normal p99 of 6 ms, and 2.2, 2.3 with one of 25 ms.

`tervol-harness noise` ran 20 minutes on each of three machines: no election, no flag and no rebuild.

`tervol-harness noise --rate 2500 --volumes 6` then ran for an hour on six cores of a machine whose builds and tests kept its load
average above its 32 cores. No server was flagged and no data moved. There was one false election, and balancing returned the role a minute
later. The p99.9 was 237.4 ms, and 237.5 ms without the requests near those two. That build lacked the two rules above for stored
bytes and loss, and the election for a stalled disk.

## Flags outlive the leader

The event's command now also stores the flag. Proposing it once per change would leave a wrong flag for the next leader if the command is
lost, so every heartbeat compares the stored flag with the leader's. Suspicions are found again in 2 s and are not stored.

## Left open

- A rebuild target that only lacks bandwidth shows little delay, because pacing keeps its queue short. It was replaced only
  after its promotion. Judging it by its rate needs a capacity test of disks, which does not exist.
- The history of loads is the leader's memory. After a leader change, a slow disk is blamed only once its throughput has
  halved or a peer has carried twice as much.
- Equal processor quotas that only a primary reaches look like one slow server. The backoff bounds the elections, and no
  data moves, because reports of a primary never flag it.
- A slow disk is not blamed while it throttles guests and still stores more than each of its peers.
- A slow path that only the gateway uses is not measured.
