# When to poll

## Problem
A lone request wakes four threads in sequence. On a virtual machine, each wake-up also leaves caches and predictors cold: a backup took about 200 µs of CPU time
to confirm a probe on a loaded machine, and no function in user space had 3% of that. Polling avoids both, but the [first policy](data-path.md) also polled at 5,000 independent writes/s, where it
[doubled the CPU time](cpu-cost.md), so it was off. It also compared the whole machine's load with the process's own cores.

## Design
A node polls only for a *serial* volume, whose throughput is the inverse of its latency:
52 of 64 requests start within 500 µs after all earlier ones were answered. With Poisson arrivals at rate r and latency L, that share is
`exp(-rL) * (1 - exp(-r * 500 µs))`, which is below 60% for any rate if L is at least 100 µs.

The transport reads that from the sequence numbers of a stream. Backups see no stream, so a `PollHint` passes a lease of 100 ms along with the volume's messages.

A thread finds out by itself whether its core is spare: if one `sched_yield` takes over 500 µs, it stops polling for 20 times as long.

## Measurements
The rounds of [transfer-threads.md](transfer-threads.md), on the disk:

| | ca7fcc2 | Serial volumes poll | All traffic polls for 200 µs |
|---|---|---|---|
| Depth-1 read, p50, µs | 443, 428, 474 | 244, 244, 227 | |
| Its CPU time, µs | 488, 482, 542 | 799, 807, 741 | |
| Depth-1 write, p50, µs | 682, 762, 685 | 537, 536, 603 | |
| Its p99, µs | 1,096, 1,213, 1,120 | 1,014, 980, 2,567 | |
| Its CPU time, µs | 790, 924, 826 | 2,266, 2,276, 2,580 | |
| 5,000 writes/s, p50, µs | 888, 1,001, 964 | 1,028, 945, 1,079 | 695, 757, 750 |
| Its CPU time, µs | 402, 415, 408 | 418, 406, 422 | 703, 701, 698 |

The remaining wake-ups are outside the nodes: the client's, the disk's interrupt, and the kernel worker that issues a write's flush.

## Busy volumes
Polling on all threads had raised the rates at depth 128 by about a quarter, so the commit "Poll for volumes with over 20,000 requests per second" let their shards poll.
"Poll only for serial volumes" removes that again, because the gain is within the noise. Thousands of requests per second on tmpfs, in the runs of `docs/performance.md`:

| | Without | With | CPU µs per request without | With |
|---|---|---|---|---|
| Reads, one volume | 75, 77, 65 | 87, 78, 81 | 52, 51, 60 | 62, 69, 65 |
| Writes, one volume | 57, 47, 47 | 53, 43, 49 | 109, 123, 126 | 127, 145, 133 |
| Reads, 16 volumes | 315, 304, 246 | 337, 289, 308 | 73, 75, 84 | 73, 83, 80 |
| Writes, 16 volumes | 223, 210, 160 | 222, 192, 180 | 105, 109, 117 | 106, 116, 114 |

Shards later [poll at that rate again](small-requests.md), each by its own count of requests. [Saturation](data-path-threads.md) has since replaced that rate.

## Idle nodes
They never poll, but take 1.5 to 2% of a core, as before. An empty shard runs 42 times per second, and one with a newly filled replica 125 times.
