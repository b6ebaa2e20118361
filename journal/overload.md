# Overload

## Problem

Without any fault, large writes on 1 Gbit/s links degraded most volumes within seconds, and one kill then made many unavailable.
Busy disks counted as failed. A light volume beside them waited for seconds, and the gateway's memory had no bound.

| Cause | Change |
|---|---|
| A backup without an acknowledgment for 62 ms stopped pacing its guest, and was detached at the bound of the log | The limit adds twice the last round trip. At the bound, the guest waits for a backup that has not failed |
| Backups over their memory budget dropped the log that the other backup lacked, so an election left one member | The receive window covers all that a backup holds, and the primary keeps the volume within it |
| A redirected write held back every later WAL entry | Writes wait per replica, and enter the WAL in turn |
| All guest I/O entered the device at once, and an overtaken WAL write counted as a stall | Each class keeps 10 ms of work in the device. Any completed write is progress |
| Each NBD connection could hold 64 MiB | A request reserves its memory before it is read |

## One window instead of fixed sizes

A bound in bytes is too small for a fast resource or seconds long on a slow one. `ThroughputWindow` is a minimum plus what completed
in the last few milliseconds. It has no reference latency that could be poisoned, and it doubles per round trip while the latency is
below its delay. It bounds the gateway's stream, a backup's lag and the device queues. Its weakness: a resource whose idle latency
exceeds the delay stays near the minimum. That is a path above 50 ms, or a disk above 10 ms per request. Neither was measured.

## Where to share

| Option | Verdict |
|---|---|
| The [earlier window](fair-sharing.md) in the gateway, with parts of 32 KiB | Removed. It acted only above 64 MiB/s, and small parts pass through the WAL, which halves what a disk carries |
| A window per stream that the primary grants from its memory | Rejected on paper: equal shares give 17 attached volumes 3 MiB each, and shares by activity cannot see replies that queue in the network |
| A scheduler over volumes in the gateway | Not needed: each connection already has one, and a common pool could be held by a stalled volume |
| **The scheduler at each connection and disk** | Chosen |

On fast hardware this is a trade. Three servers on one disk of a shared 8-core machine, five alternating runs of commit 3745c83 and of
this design as it developed. A light volume makes up to 500 requests/s:

| Heavy volume | Its MiB/s beside the light one, before | After | Light p99 in ms, before | After |
|---|---|---|---|---|
| 1 MiB reads | 76 to 176 | 850 to 1,884 | 4 to 9 | 8 to 15 |
| 1 MiB writes | 67 to 118 | 327 to 701 | 5 to 16 | 12 to 19 |
| 64 KiB writes | 65 to 89 | 163 to 347 | 5 to 10 | 11 to 18 |
| 4 KiB writes | 33 to 39 | 47 to 79 | 4 to 9 | 10 to 15 |

Alone, 1 MiB writes reached 343 to 541 MiB/s before and 335 to 706 after. 4 KiB writes reached 62 to 85 before and 49 to 79 after,
which may be a loss; the builds also differ in other changes, and the machines varied by a factor of two.

## The disk, step by step

`tervol-harness overload --bottlenecks disks --factors 10`, one run of 15 to 40 s per cell on 4-core machines. The light volume's p99
in ms, by the size of the heavy writes. It includes the start of the overload, which dominates the last column in these short runs.

| Step | 4 KiB | 64 KiB | 512 KiB | 1 MiB |
|---|---|---|---|---|
| Backpressure only | 5,784 | 4,647 | | 5,528, and 37 evictions or elections |
| Queues per replica; windows of 256 KiB + 20 ms | 410 | 390 | | 206 |
| 10 ms; large transfers split; checkpoints pace the admission, not the batches | 143 | 176 | 514 | 133 |
| A sparse replica passes the window and that pace | 161 | 152 | 244 | 173 |
| 128 KiB; writeback batches fit the window; an extra batch for a sparse entry | 102 | 116 | 191 | 102 |
| A small transfer counts 8 KiB in the window, not 64 | 93 | 115 | 279 | 153 |
| A quantum of 512 KiB instead of 128 | 97 | 111 | 135 | 129 |

## Wrong guesses

- **FQ-CoDel's list of new flows protects a light volume.** It does so once per round, and twelve volumes with 512 KiB entries all become
  due in the same round of 500 ms. A key now keeps its priority while it has no backlog and some of its quantum left.
- **One request per connection without a reservation keeps a light volume moving.** With a limit of 256 MiB, sixteen heavy volumes took
  the whole tier of 2 MiB, and the light one fell behind at depth 1: a p99 of 3,200 ms. A tier of 128 KiB made it 96 ms.
- **Releasing the log before admission is harmless.** The links then missed that a digest had committed, and each proof waited for a heartbeat.
- **The limit of ten timeouts without progress works.** Each `Gap` reset it, which the early detach had hidden.
- **Whatever the primary waits for at a sample is the bottleneck.** Behind a slow gateway link that named the disk, because samples follow
  arrivals. A request must now have been at the primary for 25 ms.

## The gateway's memory and dead clients

A write that waits for memory could start long after its client died, and overwrite what the next client wrote. So a new writable
connection waits for the volume's waiting writes, and a connection that has waited reads no further until it has sent a reply.
Probing the socket instead cannot work over TCP, where the FIN queues behind the payload. Clients that announced large writes
and never sent them therefore blocked new writers of that volume, and those of six volumes blocked all requests above 2 MiB. A plain
timeout would disconnect a paused guest, so a stalled connection is closed only while another waits for it. With a limit of
256 MiB, 1,000 clients that read no replies left the gateway at a peak of 105 MiB.

## Results

`tervol-harness overload` at commit f23303a with the changes through e4f395c: 24 cases of 75 s, one run each, divided among eight 4-core
virtual machines, in the dev profile and on tmpfs. Links and disks carry 25 MB/s. Each cell is for 2x, then 10x.

| Bottleneck | Figure | 4 KiB | 64 KiB | 1 MiB | 32 MiB |
|---|---|---|---|---|---|
| Servers' links | Guests' share of the capacity | 0.96, 0.95 | 0.95, 0.95 | **0.85, 0.88** | **0.82, 0.81** |
| | Light p99, ms | **104**, 80 | 72, 89 | **127, 144** | **135, 122** |
| Gateway's link | Guests' share | 0.98, 0.98 | 0.98, 0.98 | 1.00, 1.00 | 1.00, 1.00 |
| | Light p99, ms | 57, 53 | 52, 80 | 77, 34 | **109, 213** |
| Disks | Utilization | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.00 | 0.99, 0.99 |
| | Guests' share; small writes are stored twice | 0.45, 0.45 | 0.45, 0.45 | 0.85, 0.86 | 0.86, 0.85 |
| | Light p99, ms | 90, 90 | **105, 106** | 54, 84 | 96, **114** |

There was no eviction and no election. Servers peaked at 311 MiB and the gateway at 354 MiB. Without the first 3 s, in which the
windows still have the size of the unthrottled fill, six cases miss 100 ms instead of ten, and none exceeds 113 ms.

An earlier run of all cases, with loopback's 64 KiB packets and the first detector of slow servers, missed 100 ms in 13 cases and had
35 false elections or evictions, all on disks with 32 MiB writes.

The misses on the servers' links follow the transport's [send window](network-queues.md). With 1 MiB writes at 10x, one run each:

| Variant | Guests' share | Light p99 after the start, ms |
|---|---|---|
| As committed | 0.88 | 110 |
| A gateway window of at least 4 MiB | 0.88 | 111 |
| The send window keeps its minimum for 256 rounds | 0.87 | 83 |
| It shrinks after 50 ms of late rounds instead of 200 | 0.93 | 53 |

The last was not taken: it costs throughput on paths with jitter, and its run with 32 MiB writes had a false election.

The window now also [shortens a long queue early](network-queues.md#a-second-look-with-jitter-on-real-tcp). The eight cases of the
servers' links, for 50 s each and side by side on an idle 32-core machine, in three alternating runs:

| | Before | After |
|---|---|---|
| Runs with a light p99 of 100 ms or more, of 24 | 15, at most 168 ms | 9, at most 159 ms |
| The highest without the first 3 s | 119 ms | 102 ms |
| Guests' share with 1 MiB | 0.86 to 0.93 | 0.89 to 0.93 |
| With 32 MiB | 0.78 to 0.87 | 0.84 to 0.87 |

The gateway's default memory holds nine requests of 32 MiB, so at most nine of the 16 volumes are active, and they load the four links
unevenly. With `--memory-limit 4GiB`, the share before the change was 0.88 instead of 0.82 to 0.84. Receiving a large write in parts
would remove that limit, and was not built. The misses on disks and on the gateway's link were not addressed.

With `--kill --duration 10s --factors 10 --volume-size 32MiB`, seven cases: the status showed no unavailable volume later than 2.9 s
after the kill, and all rebuilds and proofs finished under the load, in 9 s behind the gateway's link, 34 to 97 s on the servers' links
and 105 to 224 s on disks. The case of disks and 32 MiB writes had four false failures; the first replaced a primary as slow although
all disks were equal.

Disks throttled by the kernel's `blkio` controller pause for up to 100 ms at a time. There a light volume's p99 was 185 ms, without
any eviction or election.
