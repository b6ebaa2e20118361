# The CPU cost of a busy volume

## Problem
One volume at 5,000 writes/s took four whole cores, because its gateway and its three servers polled. The goal was a quarter of that,
with the same p99 and at most 25% more p50, and four such volumes on one server core within twice the p99 of one.

## Alternatives
`tervol-harness cpu-cost --volumes 1 --warmup 1500ms --duration 6s`, three alternating runs on an idle 32-core AMD EPYC virtual machine
with one virtual disk. The last three rows add one temporary edit each to the second, and are in no commit.

| Design | CPU per write, µs | p50, ms | p99, ms |
|---|---|---|---|
| Polling for 500 µs (5c46859) | 793, 793, 792 | 0.59, 0.61, 0.63 | 1.31, 1.32, 1.32 |
| **No polling**, with the two fixes below | 379, 367, 373 | 0.95, 0.87, 0.91 | 1.65, 1.51, 1.67 |
| One partial WAL batch in flight instead of two | 365, 362, 360 | 0.94, 0.93, 0.93 | 1.72, 1.67, 1.71 |
| The gateway sends a volume's batches at least 200 µs apart | 378, 385, 382 | 0.93, 0.98, 0.94 | 1.64, 1.77, 1.68 |
| 400 µs apart | 310, 319, 323 | 1.05, 1.10, 1.09 | 1.78, 1.92, 1.86 |

**The goal is missed:** 47% of the CPU time, for 1.5 times the p50 and 1.25 times the p99. Polling is off by default, and `poll_duration`
turns it on. Spacing the batches trades latency for CPU time about one to one, and would delay a guest's bursts, so it was dropped.
An [io_uring for the sockets](event-loop.md) and [deferred backups](removed-optimizations.md) had been tried before.

## Where the time goes
From one profile without polling. Writes travel in batches of 1.7. The machine has no cycle counters, so the table has times.

| Per write, on all four nodes | Measured | Least for this protocol and batch size |
|---|---|---|
| System calls | 15.6 | 9.9 transfers, and one wait per wake-up |
| Wake-ups | 3.1 | A lone write needs 8; here the threads are often awake already |
| Copies, AES-GCM and CRC32C | About 30 µs | The same |
| The kernel | 230 µs | Nearly all of it is in those system calls |
| Of that: sends, with their wake-ups and the loopback's receiving side | 75 µs | |
| Of that: waits; disk submissions | 53 µs; 50 µs | |
| All user space | 140 µs | Flat: no function but the copy and the cipher has 1% of the total |

The kernel alone exceeds the goal of 198 µs, so no work in user space can reach it on this machine. Its largest items are those that a
virtual machine makes expensive: waking another CPU, resuming after idleness, and notifying the disk. Only fewer, larger batches would
lower them, and those cost latency, which is over its goal already. Bare metal was not measured.

Two causes of needless work were removed, and not timed separately:

- Linux signals a Unix socket as writable whenever the client consumes a reply, and tokio always listens for that. An NBD socket
  now does only while replies are backlogged.
- `FuturesUnordered` wakes itself after a poll that has visited all its tasks. The set that runs the store has one, so the server's
  loop ran an empty iteration after a submission.

## Four volumes on one core
`cpu-cost --pin-servers`, one run each. Every server has one core and a replica of every volume.

| | p99 of one volume, ms | Of four | Ratio | CPU per write with four, µs |
|---|---|---|---|---|
| 5c46859, one disk for all servers | 1.93 | 6.78 | 3.5 | 156 |
| Now, one disk for all servers | 1.62 | 6.51 | 4.0 | 166 |
| Now, tmpfs | 0.96 | 1.18 | 1.2 | 179 |

The core carries four volumes, at 90% of its time. The one virtual disk, which then takes the 60,000 writes/s of all three servers, does not.

## Batches as a setting
The gateway's `batch_interval` now spaces a volume's batches, but only while it has requests in flight and fewer than 16 wait. So it delays neither a serial guest nor a burst.
5,000 writes/s, in the rounds of [transfer-threads.md](transfer-threads.md):

| `batch_interval` | CPU per write, µs | p50, ms | p99, ms |
|---|---|---|---|
| **0** | 418, 406, 422 | 1.03, 0.95, 1.08 | 1.66, 1.64, 1.87 |
| 500 µs | 314, 319, 307 | 1.43, 1.50, 1.44 | 2.90, 2.70, 2.54 |
| 1 ms | 273, 279, 281 | 1.63, 1.74, 1.72 | 3.12, 3.23, 3.48 |

A third less CPU time costs twice the p99, and a database's commits matter more, so it is off by default. Tokio's timers have a resolution of 1 ms, which
a request can wait in addition if no other request or reply arrives. Half the CPU time remains out of reach.
