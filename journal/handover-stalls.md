# Stalls in handovers and failovers

## Problem

With 1,000 replicas on a server, a development build on a busy machine stalled guests for 168 ms in a planned step, and for 451 ms after a crash. The targets are 50 and 250 ms.
A release build on an idle machine already met both, but the first only just, and its stall grew with the number of primaries.

## Floor

A handover is two Raft commits, four WAL writes (the seal, the match, the epoch's start and the guest's write) and about nine round trips, in sequence.
At 0.3 ms per WAL write, 1 ms per commit and 0.1 ms per round trip, that is about 4 ms.

## Traces

From the nodes' logs, for 333 primaries, before the changes. Each step waited for the same step of all other volumes.

| Step | Handover, ms after the command (one noisy run) | Crash, ms after the gateway's first reset (three runs) |
|---|---|---|
| The controller sees the reset | | 10, 19, 13 |
| The new epoch is committed | 17 to 35 | 25, 28, 28 |
| A server has sealed it | 18 to 45 | 32, 32, 35 |
| The primary is committed | 36 to 66 | 58, 44, 60 |
| Its server has the config | 47 to 75 | 61, 45, 66 |

## Changes

| Change | Gain |
|---|---|
| At most 16 handovers run at a time in the cluster. The limit is not per server, because a rack's handovers share the controller's thread | The longest wait fell from 48, 35 and 43 ms to 14, 13 and 17 ms. Without any step it is about 10 ms |
| Detached volumes elect 200 ms after the loss of their server | From the first reset to the config: 27, 39 and 30 ms instead of 61, 45 and 66. No gain if all volumes are attached |
| A replica keeps an `Open` that overtakes its election's config | Saves a retry delay of 10 ms when that happens. Not measured by itself; both rows above include it |

The first version let retries take a slot before the waiting volumes, so 16 handovers that never ended delayed all others.

Not built: one commit for a prepared handover, and sending the epoch's start with `MatchLog`. Each saves about 1 ms, and changes a safety rule.

## A silent target

When a host was cut off on separate machines, its primaries were replaced after 0.35 s. About 1.1 s after the cut, the writes of 16 and of 15 volumes in two runs then stopped for 1.0 s, without any event.
The first guess was the pin, which starts at that time. A stopped process on one machine did not reproduce it, and 16 is the limit on concurrent handovers.

The silent servers were still online for the controllers, and had just lost their primaries, so the balancer had every reason to choose them. Each primary then waited for its whole `handover_pause`.
A primary now pauses writes only while the target is responsive. In `delay_no_write_for_handover_to_silent_server`, the wait was 980 ms before. A rule in the balancer would not have covered maintenance or `set-primary`.

## Most of a crash is the kernel's

About 85 ms pass between the kill and the first reset. Samples of `/proc/PID/task/*/stack` show the last thread in `exit_mmap`: Linux frees a process's memory before it
closes its sockets. A server with 140 MiB took 27 to 41 ms (noisy). So the stall grows with the server's memory, until the detection of silence ends it at about 180 ms.

In an experiment, each server had an idle second process that shared its address space but not its descriptors (`clone` with `CLONE_VM`). The resets then came after 4 to 8 ms.
It was not adopted: the target is met, the OOM killer ends both processes, and process lists and sums of resident memory would count each server twice.

That teardown was the first guess for the longer failover in the rig's storm. But ca7fcc2 took no less, 38 to 48 ms with 120 MiB.
One trace of each build in the rig showed the same steps, but was too noisy to compare: 31 and 40 ms from the first reset to the last config. That difference remains unexplained.

## A rolling upgrade

`tervol-harness upgrade` with one release build, in one run on a busy machine: 33 ms without a step, 7 to 33 ms for a controller, 12 to 48 ms for a server, and 54 to 76 ms for the gateway's
[reload](gateway-restart.md), before its shards started in parallel. So the reload's target is not shown.
