# Data path speed

`docs/performance.md` has the comparison with Ceph. This file has each attempt. Unless a row says otherwise, its figures
are three alternating runs on an idle 32-core AMD EPYC virtual machine, of one binary with the change behind a temporary
switch, on 512 MiB. Runs on a shared machine (load average 25 to 80) varied by 2x and hid every effect below.

## Changes that were kept

| Change | Metric | Without | With |
|---|---|---|---|
| Coalescing of covered writes | Zipf writes, 1000/s | 39.1, 35.8, 38.0 | 43.6, 38.1, 40.4 |
| | Their p99, ms | 11.3, 12.3, 12.1 | 8.6, 9.6, 9.1 |
| Polling | Write p50 at depth 1, µs | 725, 684, 700 | 502, 489, 465 |
| | Write p99 at depth 1, µs | 1,044, 1,020, 1,303 | 831, 840, 733 |
| | Read p50 at depth 1, µs | 375, 371, 350 | 218, 249, 222 |
| | CPU per write at depth 1, µs | 752, 746, 775 | 2,064, 1,991, 1,890 |
| | Main job without a fault, write p50, ms | 1.12, 1.09, 1.11 | 0.80, 0.88, 0.84 |
| | The same, write p99, ms | 2.64, 2.69, 2.65 | 2.89, 2.73, 3.15 |
| Cooperative io_uring completions | Random writes, 1000/s | 32.2, 32.2, 31.7 | 33.1, 33.8, 35.1 |
| | CPU per write, µs | 83, 82, 84 | 78, 77, 76 |
| One open per new file | Pool threads of three servers (shared machine) | 822, 574 | 7, 7 |

**Coalescing.** The gateway allows one write per byte in flight, so a block took one write per round trip, and under an
open-loop load its queue could grow without bound. A waiting write is now replaced by the next write if that covers it
and waits for nothing else. Without the last condition, a series of replacements could postpone a write forever. A trim
is never replaced, because it succeeds on a full disk. The fio workload has only eight writes per volume in flight, so
it shows little of the gain; the effect on the open-loop main job was not measured separately.

**Polling** is a trade-off: latency falls by about 30%, for 2.6 times the CPU at depth 1 and a 1 to 19% worse open-loop
p99. It is on by default, and `poll_duration = "0s"` turns it off. A node polls for 500 µs after a transfer only if, in
the last 20 ms, such short gaps made up a quarter of the time, it moved less than 80 MB/s, and a quarter of at least
eight cores was free. An idle node therefore never polls. These thresholds were not tuned, and the effect during a
rebuild was not measured. The loop calls `sched_yield`, because the storage benchmark had collapsed without it
(`storage-engine.md`).

**Cooperative completions.** Inter-processor interrupts were 6% of the profile, because each disk completion interrupted
the event loop.

**One open per file.** `perf` refused to attach to so many threads. Every write of a replica's first checkpoint had
opened the data file and flushed the directory by itself. The effect on latency was not measured.

## Attempts without a gain

The baseline is 32.2k, 32.2k and 31.7k random writes/s at 83, 82 and 84 µs of CPU, with a p99 of 7 to 8 ms.

| Attempt | Writes, 1000/s | CPU per write, µs |
|---|---|---|
| 128 writeback requests in flight instead of 32. The p99 rose to 19 to 24 ms | 30.0, 27.8, 26.4 | 84, 91, 95 |
| Refill the writeback queue only when it is half empty, for larger submissions | 31.6, 30.4, 30.3 | 82, 85, 83 |
| Write an aligned dirty block without copying it | 32.3, 31.5, 30.1 | 81, 81, 86 |
| One partial WAL batch in flight instead of two | 31.6, 31.8, 30.4 | 82, 82, 84 |

A wrong guess: page faults took 17% of the first profile, which suggested a longer purge delay in the allocator. They
came from the heap's initial growth. After a warmup they take 1%.

## What is left

Shares of CPU samples in the gateway and the servers, from `perf` on the shared machine:

| | 4 KiB random writes | 4 KiB random reads | 1 MiB writes | 1 MiB reads |
|---|---|---|---|---|
| Kernel | 54% | 59% | 57% | 52% |
| `memmove` | 7% | 3% | 16% | 12% |
| AES-GCM | 4% | 3% | 8% | 12% |
| CRC32C | 1% | 2% | 2% | 7% |

- **Random writes** put three copies in place on the one disk. A third of its 76k durable writes/s is 25k, and Tervol
  reaches 29k. Submitting disk requests takes 23% of the CPU.
- **Sequential writes** reach the disk six times. A sixth of its rate is 330 MB/s, and Tervol reaches 263. The target
  needs data to be written once, which changes the disk format. Not built.
- **Sequential reads** use 1.9 cores, which suggests that the primary's and the gateway's threads are both saturated.
  The gateway copies each byte four times in user space: twice in rustls, and twice in the framing. Not tried: rustls's
  unbuffered interface, and slicing payloads from their frame.
- **Random reads** of one volume pass through the same two threads. The profile is flat.
- **First writes** to a sparse volume take 310 µs of CPU each, and have a worse p99 than Ceph's. Not profiled.
- Not built: io_uring for sockets, a thread per core, and a read probe sent by the gateway.
