# The cost of a small request

## Problem
At depth 128, 4 KiB reads were no faster than those of ca7fcc2, and the write p99 at 5,000/s seemed 1.2 to 1.4 times as high.
The primary's thread is the limit at depth 128, with the gateway's at 80%. Each of the load generator's four threads is at most 22% busy.

## Roofline
Primitives on a loaded AMD EPYC virtual machine, so noisy:

| | ns |
|---|---|
| A load that misses the caches and the TLB; the same in huge pages | 570 to 650; 220 to 340 |
| Copying 4 KiB to cached memory; to uncached memory | 70; 600 |
| Waking a thread on an idle core, on each side | 10,000 to 20,000 |
| The first touch of a huge page | 8,000,000 |

The cipher, the checksums and the copies need about 2 µs per read on the primary, and 5 µs per write. It took 12 and 26 µs:

| Thread at 87,000 reads/s, % of a core | User space | Socket calls | Waking others |
|---|---|---|---|
| Primary | 68, of which about 28 are the store's and 7 the allocator's | 16 | 12 |
| Gateway | 31 | 32 | 15 |

No function has more than 8%. A read at 5.9 µs, which is twice the old rate, would need both threads halved. At 5,000 writes/s the threads
are 35 to 60% busy, and a third of that is sleeping and waking.

## The p99 came from the order of the workloads
`tervol-harness data-path --size 256MiB --duration 2s` on an idle machine. Write p99 at 5,000/s, ms:

| | ca7fcc2 | 7eac75a4 |
|---|---|---|
| Alone | 4.8, 4.7, 2.7, 3.4 | 2.8, 3.4, 2.8, 1.6 |
| After `large-write` and `write-latency` | 6.1, 5.5 | 11.9, 9.2 |

The newer build had written 3.5 times as much in `large-write`. Whether the store's deferred work or the host's disk carries that over was not determined.
The fixed-rate workloads now run first.

## Throughput
Switches in one build without LTO, three alternating runs of 1 s on an idle 32-core machine, on tmpfs. Thousands of requests per second at depth 128,
and the median CPU time of all nodes per request:

| Variant | Reads | µs | Writes | µs |
|---|---|---|---|---|
| ca7fcc2 | 82, 80, 77 | 46 | 33, 35, 30 | 97 |
| 1. None of these changes | 73, 73, 70 | 35 | 50, 51, 47 | 115 |
| 2. Row 1, with a LIFO cache in front of the allocator (kept) | 70, 83, 76 | 34 | 51, 54, 51 | 116 |
| 3. Row 2, and shards poll above 20,000 requests/s (kept) | 77, 67, 81 | 35 | **63, 53, 59** | 120 |
| 4. Row 3, without the limit of 16 reads per iteration and with peeking (both kept); small records stay on the shard's thread, in appends of 28 KiB | 77, 73, 78 | 34 | 44, 37, 44 | 106 |
| 5. Row 4, with 48 read completions per iteration instead of 16 (kept), and the old appends | **92, 93, 86** | 28 | 47, 39, 37 | 112 |
| 6. Row 4, but every busy connection has a transfer thread, which polls | 91, 97, 91 | 49 | 81, 68, 67 | 159 |

The chosen combination, row 5 with the transfer threads of row 3, was not timed as a whole. Row 2 is within the noise.

- **Wrong guess: small records should stay on their shard.** The hand-offs were 10% of the primary's samples, but they save more.
  "Keep small requests on their shard's thread" has that design, and a later commit reverts it.
- **Row 6 reaches twice the old write rate, but only on tmpfs.** On the disk it wrote 35 and 38, row 4 wrote 36 and 40, and ca7fcc2 35 and 39, for 202, 114 and 78 µs. It read
  73 and 75, against 79 and 78. Four more polling cores gain nothing there, so it is in no commit. The shards' own polling gained nothing on that disk either.
- With 16 skewed volumes, one run each, ca7fcc2 read 324 and wrote 230. Row 4 read 411 and wrote 221, and without polling 366 and 229.

## Latency
Linux wakes a client that is blocked in `recv` on a Unix socket when its request is consumed, because both directions share one wait queue. That was 5% of a core at depth 1,
spent before the gateway could forward the request. It now peeks while at most eight requests are in flight, and consumes them after the next reply.
A client that waits in `poll` gains nothing. The first version closed sockets with a peeked `NBD_CMD_DISC`, which reset the connection and failed `nbdcopy`.

On the disk, µs:

| | Row 1 | Row 4 without peeking | Row 4 |
|---|---|---|---|
| Depth-1 read, p50 | 257, 238, 266 | 199, 228, 225 | 217, 205, 210 |
| Depth-1 write, p50 | 501, 502, 513 | 487, 463, 513 | 472, 530, 494 |
| 5,000 writes/s, CPU time | 410, 403, 407 | 421, 391, 408 | 390, 393, 377 |
| Their p99 | 1,821, 1,513, 1,706 | 1,832, 1,420, 1,541 | 1,489, 1,557, 1,581 |

An empty shard's timer now fires every 250 ms instead of every 50 ms. In one sample on a loaded machine, so noisy, idle servers took 0.9 to 1.2% of a core
instead of 1.9 to 2.6%. The controllers, less optimized in that build, stayed at 1.6 to 2.9%.

## Untried
NBD sockets on a thread of their own, one codegen unit, inline checksums in `Payload`, and batching the second backup's appends, which is the only
large saving in sight at 5,000 writes/s and [costs redundancy](removed-optimizations.md).
