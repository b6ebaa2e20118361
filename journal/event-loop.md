# The server's event loop

## Problem
The kernel takes over half of a server's CPU time, and each iteration of the loop makes several system calls:
`epoll_wait`, a `recv` and a `send` per peer, and `io_uring_enter` for the disk.

## Options
- **tokio.** One thread runs the core, uses epoll for sockets and submits disk requests to an io_uring itself. Other
  threads take only large transfers and large batches of reads ([data-path.md](data-path.md)). A separate thread for
  all disk requests was tried as a polling kernel thread; the product uses it for those batches.
- **A thread per core with one io_uring** for sockets and disk, with `DEFER_TASKRUN`. It waits only in `io_uring_enter`,
  and has one receive and one send in flight per connection. tokio keeps the timers and handshakes on another thread. A
  server owns one disk, so it has one such thread. Commit 9097777 has it, behind `TERVOL_RING=pinned` or `unpinned`. Only
  servers use it, without the other threads.

## Measurements
`scripts/compare --duration 3s --size 512MiB` at 12a65ed, three alternating runs on each of two 8-core virtual machines:

| Workload | tokio | One ring | One ring, pinned to a core |
|---|---|---|---|
| Zipf, 70% reads, 16 volumes, 1000/s | 63, 62, 54; 52, 56, 67 | 58, 55, 63; 62, 59, 65 | 78, 73, 81; 64, 66, 76 |
| The same, CPU per request, µs | 69, 69, 80; 85, 77, 65 | 68, 70, 60; 61, 65, 59 | 50, 54, 49; 62, 61, 47 |
| Random reads, 1000/s | 51, 75, 58; 59, 62, 64 | 54, 60, 65; 80, 69, 72 | 68, 95, 70; 62, 64, 105 |
| Random writes, 1000/s | 25, 24, 26; 25, 27, 28 | 23, 26, 26; 27, 29, 32 | 27, 28, 29; 26, 28, 30 |
| Read p50 at depth 1, µs | 169, 140, 169; 165, 161, 173 | 185, 214, 230; 196, 169, 194 | 175, 198, 198; 208, 264, 202 |
| Write p50 at depth 1, µs | 514, 522, 594; 518, 453, 440 | 569, 481, 399; 432, 367, 436 | 506, 506, 444; 578, 477, 395 |

The main job with 128 MiB volumes, three alternating runs on each of three such machines. Medians and ranges; the pinned
variant was not run, because six servers and the load generator share the eight cores.

| Figure | tokio | One ring |
|---|---|---|
| Write p99 without a fault, ms | 4.5 (3.9 to 10.0) | 4.8 (3.2 to 8.3) |
| Write p99 during the rebuild, ms | 11.2 (9.4 to 18.0) | 10.8 (7.4 to 15.4) |
| Read p99 during the rebuild, ms | 9.2 (8.2 to 11.8) | 8.4 (6.0 to 10.0) |
| Rebuild, s | 7.3 (5.9 to 10.2) | 9.4 (6.6 to 17.9) |

## Decision
tokio stays. The ring by itself changes throughput and tail latency by less than the runs differ, and it makes reads at
depth 1 and rebuilds slower. The kernel's time goes to TCP, wake-ups and the virtual disk, which both designs need, and
not to entering it. The ring would also be a second socket path, because containers often forbid io_uring.

The guess that fewer system calls would decide it was wrong: **pinning** gave the gain, about 20% on skewed mixed
traffic. It cannot be a default, because only the operator knows which cores the servers of a machine should take.
Pinning tokio's thread was not measured, and has no setting.
