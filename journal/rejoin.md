# Rejoining from the log

## Problem

A backup that was silent for 1 s needed a rebuild session, however little it had missed. Two separate pauses of 2 s stalled a guest for 6.6 to 109 s:
the second backup had every saved write, but was evicted so that the first one's catch-up could commit. And 1,000 nearly empty replicas took 23 to 60 s
to return, four sessions at a time, each with two checkpoints.

## Options (only the last was built)

| Option | Verdict |
|---|---|
| Never shrink the set to one member | The other catch-up cannot commit its proof, so a backup that is really dead stops the volume for good |
| Evict later | Until the eviction, the loss of the primary needs a forced recovery |
| More slots for catch-ups | Hides the cost of empty sessions, and lets a large one take more of the disk. The guest still waits for a session |
| The primary keeps sending the log to the evicted backup | Chosen. Promotion needs one acknowledgment and one commit of the controllers |

Such a replica is in the state of a member that restarted within the failure timeout, which never needed a proof. The limit of 1 MiB counts only *saved*
records, so a backup that a waiting guest needs is never dropped for the guest's queued writes. It is small because the backlog travels on the guests' lane,
and because backups keep it too, for the case of a failover. The controllers delay a session until the primary reports that it has dropped the log.

## A pending eviction cannot count

An expected failure asked that A and B save writes while A's proposal to evict B is unanswered and C is down. No protocol that elects a lone survivor
can allow that. Cut {A, B} from {controllers, C} just as the proposal is sent. To A, that equals a lost proposal and three dead nodes, so it would
save on A and B. To the controllers, it equals an eviction followed by the loss of A, so they elect C. A further phase only moves the uncertain message.
The scenario now asserts that the write waits, and that B rejoins as soon as the controllers return.

## Result

`tervol-harness restart --absence 5s`: 1,000 replicas, 200 of them with a guest. One run of a development build on tmpfs and a busy machine, so it is noisy.

| Absence | Healthy after the return | Longest request | Its target |
|---|---|---|---|
| Planned | 1.28 s | 168 ms | 50 ms |
| Crash | 1.62 s | 451 ms | 250 ms |
| Silence | 0.82 s | 238 ms | 1.5 s |

[Later work](handover-stalls.md) traced the two misses.

## The checker

The simulator first excused a rejoin on any server that had ever been damaged or replaced, and believed a learner that called its old data trusted. It now records which disks
were provably old at their registration, which replicas have requested repairs, and when each position was acknowledged. An unreadable block needs a fault that has hit it.
