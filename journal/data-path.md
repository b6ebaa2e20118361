# Data path speed

`docs/performance.md` has the comparison with Ceph. This file has each attempt. In the first round, unless a row says
otherwise, the figures are three alternating runs on an idle 32-core AMD EPYC virtual machine, of one binary with the
change behind a temporary switch, on 512 MiB. Runs on a shared machine (load average 25 to 80) varied by 2x and hid every effect below.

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

## The second round

It began at bf9cd72, with these shares of CPU samples in the gateway and the servers:

| | 4 KiB random writes | 4 KiB random reads | 1 MiB writes | 1 MiB reads |
|---|---|---|---|---|
| Kernel | 54% | 59% | 57% | 52% |
| `memmove` | 7% | 3% | 16% | 12% |
| AES-GCM | 4% | 3% | 8% | 12% |
| CRC32C | 1% | 2% | 2% | 7% |

The figures below are from 8-core virtual machines that each held the whole cluster and fio. Each row is one machine and
one binary, with the change behind a temporary switch and the runs alternating. There are only two or three runs, and
equal runs differ by up to 25%, so a smaller difference is weak evidence. "Without" differs between rows, because
earlier changes were on.

### Changes that were kept

| Change | Metric | Without | With |
|---|---|---|---|
| Own record layer, shared frame buffers and send threads (ae4d937 against bf9cd72) | 1 MiB reads, MB/s | 1,266, 1,186 | 1,729, 1,827 |
| The send threads alone | 1 MiB reads, MB/s | 1,035, 1,208 | 1,404, 1,428 |
| A send thread polls for 300 µs after a large write | 1 MiB reads, MB/s | 1,531, 2,036, 1,768 | 1,986, 2,023, 2,094 |
| Receiving on a thread, and encrypting beside sending (a13d405 against 12a65ed, with store changes between them) | 1 MiB writes, MB/s | 338, 379, 361 | 352, 458, 409 |
| | 1 MiB reads, MB/s | 1,018, 1,284, 1,208 | 986, 1,306, 1,073 |
| | Their CPU per read, µs | 2,567, 2,243, 2,304 | 3,117, 2,716, 3,047 |
| CUBIC instead of BBR | 4 KiB reads, 1000/s | 55, 61, 52 | 68, 67, 58 |
| | 1 MiB reads, MB/s | 1,565, 1,718, 1,790 | 1,531, 2,036, 1,768 |
| The gateway replies after each batch | 4 KiB reads, 1000/s | 59, 59 | 78, 67 |
| | Read p50, µs | 181, 198 | 169, 171 |
| At most 32 reads and 32 completions per iteration | 4 KiB reads, 1000/s | 49, 53, 56 | 60, 67, 68 |
| 128 KiB per socket read instead of 512 | 4 KiB reads, 1000/s | 55, 61, 52 | 69, 64, 74 |
| A kernel thread submits disk requests | 4 KiB reads, 1000/s | 60, 67, 68 | 69, 82, 78 |
| A read starts before its probe | Read p50, µs | 181, 198 | 153, 173 |
| Read buffers are not zeroed | 1 MiB reads, MB/s | 1,733, 1,869 | 1,463, 1,831 |
| All of a7c9ee6 and 543290e, with the new store, against bf9cd72; two machines | 4 KiB reads, 1000/s | 64, 59; 41, 45 | 78, 68; 66, 70 |
| | Their CPU per read, µs | 34, 37; 42, 42 | 48, 52; 55, 54 |

The gains do not add up: each smaller batch costs more wake-ups. Not zeroing removes 4% of the primary's samples, but
showed no gain in throughput. Two changes were not timed alone: the delayed probe of a deep queue
([read-probes.md](read-probes.md)), and the search from the expected position, which cut the lookups from 13% of the
samples of the primary's thread to about 6%.

**The record layer.** rustls's unbuffered interface still copies each received record, and this kernel has no kTLS. So
rustls runs the handshake and the key updates through its interface for kTLS, and `record.rs` seals and opens the
records with aws-lc, whose AES-GCM uses VAES. The wire format stays TLS 1.3: the tests exchange data with rustls across
key updates, and the fault tests' proxy is rustls. A first version asked rustls for its alert after a failed handshake
by processing the input again, which panics; an existing test caught it.

**Receiving on a thread** was built for sequential reads, because the gateway's thread and the primary's send thread
were both saturated. That guess was wrong or incomplete: reads gained nothing and use a third more CPU. It stays for the
writes. On that machine bf9cd72 read 624, 839 and 693 MB/s, and wrote 189, 211 and 205.

**Lockstep.** With send threads, random reads were no faster, and the primary used only one core in total. All 128
requests travelled as one batch, so the gateway, the primary and the disk took turns. Bounding the batches fixed that.

**The kernel thread** (`IORING_SETUP_SQPOLL`) serves a second ring, which gets only batches of eight or more reads. It
polls, so it doubles the primary's CPU time under such a load. It needs eight cores.

### Attempts without a gain

| Attempt | Metric | Without | With |
|---|---|---|---|
| Small batches go to the send threads when the node's thread is saturated (in ae4d937, removed in a7c9ee6) | 4 KiB reads, 1000/s | 72, 59, 75 | 62, 51, 58 |
| The same, with polling send threads | 4 KiB reads, 1000/s | 60, 67, 68 | 58, 62, 61 |
| Polling above 80 MB/s | 4 KiB reads, 1000/s | 62, 51, 58 | 53, 53, 55 |
| Batches of 16 instead of 32 | 4 KiB reads, 1000/s | 55, 61, 52 | 60, 46, 45 |
| Transparent huge pages | 4 KiB reads, 1000/s | 59, 59 | 56, 63 |
| | 4 KiB writes, 1000/s | 19.4, 19.7 | 17.4, 19.6 |

[event-loop.md](event-loop.md) and [read-probes.md](read-probes.md) have the two alternative designs. Not built: several
connections per pair, and a gateway that is sharded by volume.

### Resident memory

A server's resident size had grown for 8 minutes with mimalloc's huge pages on ([fault-tests.md](fault-tests.md)). Both
runs here have them off, which is now the default, and use release builds. MiB of the three servers:

| Load | 1 min | 2 min | 4 min | 6 min | 10 min | 20 min |
|---|---|---|---|---|---|---|
| 5,000 skewed mixed requests/s | 85, 77, 77 | 86, 76, 81 | 82, 78, 78 | 89, 84, 79 | 91, 69, 80 | 94, 76, 76 |
| The leak test's loop, with 2,840 aborted rebuilds in 6 minutes | 59, 34, 166 | 77, 47, 215 | 88, 66, 258 | 83, 76, 269 | | |

Under load alone the size is level from the first minute, and the gateway stays at 21 MiB. With aborted rebuilds it rose
for five minutes and not in the sixth, which is too short to prove a bound. That run then ended, because only seven of
its ten volumes started another session; the others had probably finished their rebuilds.
