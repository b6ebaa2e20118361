# Baseline

The first version that passes all four acceptance items and runs the main-job benchmark. Later versions are measured
against it by running `scripts/bench` on both, alternately.

Commit: `b268fc5dde6db003448b9b07f038a0d786f467c9`. The figures were measured on its parent, 5e5a7db, to which it
adds only documents.

## Main job

`scripts/bench`, six runs on an otherwise idle 32-core AMD EPYC virtual machine with one virtual disk. Each took 120 to
159 s, and none had a wrong block or a guest error.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | Median |
|---|---|---|---|---|---|---|---|
| `p99_ratio` | 4.64 | 5.00 | 2.43 | 4.10 | 4.31 | 10.70 | 4.5 |
| `p999_ratio` | 8.11 | 8.01 | 1.52 | 2.09 | 6.06 | 26.17 | 7.0 |
| `longest_stall_ms` | 37 | 35 | 54 | 241 | 26 | 69 | 45 |
| `rebuild_time_over_link_limit` | 1.29 | 3.42 | 3.47 | 1.62 | 3.25 | 2.94 | 3.1 |
| `full_redundancy_seconds` | 57 | 70 | 82 | 47 | 81 | 84 | 76 |
| `peak_retained_log_mib` | 32.2 | 32.3 | 32.3 | 32.3 | 32.2 | 32.3 | 32.3 |
| `no_fault_write_p99_ms` | 6.3 | 3.8 | 7.4 | 6.7 | 3.7 | 6.6 | 6.4 |
| `rebuild_write_p99_ms` | 20.0 | 15.3 | 15.7 | 18.8 | 13.5 | 19.4 | 17.3 |

The 241 ms stall was at the start of the load, not at the fault. The targets are a `p99_ratio` of 2 and a rebuild time of
1.5 times the limit; the baseline misses both.

## Acceptance

`tervol-harness acceptance`, one run of each item. The machine, of the same kind, was shared with builds and other
clusters (load average 40 to 60), and the items ran in parallel.

| Item | Killed | Writes/s | Write p99 | Slowest write | Full redundancy | Peak retained log | Blocks verified |
|---|---|---|---|---|---|---|---|
| 1 GiB | Primary | 5,000 | 47 ms | 310 ms | 61 s | 31 MiB | 262,144 |
| 1 GiB | Backup | 4,999 | 10 ms | 26 ms | 12 s | 0.6 MiB | 262,144 |
| 4 GiB at 25 MB/s | Primary | 4,992 | 71 ms | 761 ms | 747 s | 97 MiB | 1,048,576 |
| 4 GiB at 25 MB/s | Backup | 4,985 | 72 ms | 862 ms | 716 s | 97 MiB | 1,048,576 |

The optimum for the throttled rebuild is 359 s. qemu-img, nbdcopy and nbdinfo worked, and the three exported replicas
were identical. Five kills of all processes interrupted 266 writes and lost none of 52,893 acknowledged ones.

## What the runs suggest

Neither cause was isolated by an experiment.

- The throttled base lane ran at 1 to 2.4 MiB/s with 4.3 MiB/s to spare. Its window is steered by a round trip that
  includes the learner's disk, so disk noise may hold it at its minimum.
- The busiest volume sets `p99_ratio` in four of six runs. On the shared machine its p99 reached 1.9 s beside 0.2 s for its
  neighbors. The gateway allows one write per block in flight, so the hottest block can saturate.

## Choices in the harness

| Question | Choice | Alternative, and why not |
|---|---|---|
| How does fio detect a stale block? | Replay the same seeded jobs on a file and compare | `verify=crc32c` alone accepts any intact block: it passed on an image rolled back to before the random writes |
| When do fio's writes stop? | At full redundancy | Further writes would overwrite what the base lane copied |
| How is one link throttled on loopback? | One HTB class by source on `lo`, one by destination on an `ifb` device | With one device a packet belongs to one class, so only one of the two ends would be limited |

One wrong guess: `serialize_overlap=1` looked like a harmless way to order fio's overlapping writes. fio 3.33 then
writes different data than in the replay, and the first full-size run reported a lost write. Against qemu-nbd, 1,500 of
4,096 blocks differed with the option and none without it.
