# Results of the flow-control redesign

A model that wrote none of the redesign read its code and then measured it. "New" is a release build of 432035e, and "old" one of 5c46859.

**The targets are not met.** Of 66 matrix runs, 32 met the latency target (old: 10), 16 the time target (old: 25), and 8 both, unaffected
volumes included (old: 1). Eleven exceeded twice the latency target (old: 29). No storm run met the time target.
On networks the redesign trades rebuild time for guests' latency, and on disks it does the opposite.
No run had an error reply, a wrong block or a differing replica. The four runs that timed out (three new, one old) skip the final read-back.

## Method

```sh
TERVOL_BINARY=<build> tervol-harness matrix --bottleneck B --queue Q --layout L --load O --mtu M --repeats 1 --json run.json
tervol-harness storm --replacement-delay 30s --volumes 48 --volume-size 128MiB --link-rate 30MB    # or --disk-rate 60MiB
```

- Each case had its own 8-core AMD EPYC virtual machine with 32 GiB, on Linux 7.3 or 6.18, and alternated new and old three times. The two slowest
  cases, `link-priority-aged-heavy-1500` and `link-fifo-thin-doubling-1500`, ran their third pair on another machine. Every completed run is listed.
- Each storm had 12 servers of 4 cores, three of them with a controller, and a client of 8 cores. Their network is tunnelled, with packets of up to 60,000 bytes.
  The load is `burst`, and the busiest volume's primary was killed. The three old runs came first, so these did not alternate.
- The six drawn cases are Python 3.11's `random.Random(3412673596).sample(sorted(names), 6)` over the 224 unnamed combinations. Queue and MTU vary
  only under a network bottleneck, so 172 of those have one, as do all six. They were disclosed and run only here.
- The hypervisor withheld over 3% of the processor time in 27 runs of each version. Of the other 39, new met the latency target in 18 (old: 5) and the
  time target in 9 (old: 18), so that does not explain the misses. A storm's steal is the client's.

## Runs that met each target

|  | Named: new | old | Drawn: new | old | Storms: new | old |
|---|---|---|---|---|---|---|
| Runs | 48 | 48 | 18 | 18 | 6 | 6 |
| p99 at most the target | 24 | 9 | 8 | 1 | 2 | 2 |
| p99 at most twice the target | 39 | 33 | 16 | 4 | 3 | 3 |
| Unaffected p99 at most the target | 30 | 11 | 11 | 1 | 4 | 3 |
| Time at most 1.5 times the limit | 15 | 15 | 1 | 10 | 0 | 0 |
| Time at most 1.2 times the limit | 5 | 7 | 0 | 5 | 0 | 0 |
| Both p99 targets and 1.5 times the limit | 7 | 0 | 1 | 1 | 0 | 0 |
| Estimate within 30% | 20 | 9 | 8 | 1 | 2 | 1 |
| Redundant within 150 s | 47 | 47 | 16 | 18 | 6 | 6 |
| No needlessly degraded volume | 46 | 48 | 18 | 18 | 5 | 6 |
| Verdict `pass` | 4 | 0 | 0 | 0 | 0 | 0 |
| Median p99 over target | 0.99 | 1.60 | 1.06 | 10.68 | 2.01 | 1.81 |
| Median time over limit | 1.66 | 1.87 | 2.29 | 1.49 | 2.02 | 1.99 |

With priority queues, none of 15 runs reached 1.1 times the floor. The median was 1.8 (old: 3.1).

| Bottleneck | Runs | Median p99: new | old | Median time: new | old |
|---|---|---|---|---|---|
| `link` | 18 | 1.01 | 7.53 | 2.95 | 2.23 |
| `uplink` | 9 | 1.10 | 200 | 1.61 | 1.10 |
| `nic` | 15 | 0.92 | 1.28 | 2.15 | 1.60 |
| `disk` | 6 | 1.82 | 0.76 | 1.42 | 3.67 |
| `iops` | 6 | 1.41 | 1.29 | 2.66 | 3.77 |
| `cpu` | 6 | 0.91 | 1.73 | 1.38 | 2.38 |
| `none` | 6 | 0.97 | 1.78 | 1.48 | 1.21 |

## All runs

"p99" and "Unaffected" are over their target and pass at 1. "Time" is over the limit and passes at 1.5; "over" marks a run that timed out at 150 s.
[The manual](../docs/development/matrix.md#the-table) defines them.

### Named cases

| Case | p99: new | old | Unaffected: new | old | Time: new | old | Estimate error, %: new | old | Steal, %: new | old |
|---|---|---|---|---|---|---|---|---|---|---|
| `link-fifo-full-steady-1500` | 0.84, 1.14, 1.04 | 2.29, 1.08, 1.34 | 0.77, 1.17, 0.94 | 2.06, 0.98, 1.19 | 1.91, 2.51, 2.64 | 2.46, 2.58, 1.99 | 57, 28, 73 | 61, 54, 90 | 1, 3, 1 | 4, 6, 1 |
| `link-fifo-full-burst-9000` | 0.88, 0.82, 3.13 | 5.85, 101, 142 | 0.71, 0.98, 1.10 | 8.65, 8.54, 12 | 3.89, 1.94, 1.95 | 1.15, 1.40, 1.42 | 39, 17, 72 | 423, 207, 38 | 21, 0, 1 | 3, 0, 1 |
| `link-priority-thin-burst-9000` | 0.63, 0.85, 0.98 | 10, 12, 9.21 | 0.53, 0.49, 0.69 | 7.64, 8.52, 8.67 | 1.81, 1.74, 1.28 | 1.40, 1.27, 1.91 | 26, 20, 11 | 19, 18, 37 | 10, 1, 0 | 3, 0, 3 |
| `link-priority-aged-heavy-1500` | 42, 1.56, 1.05 | 163, 216, 129 | 0.72, 1.55, 1.26 | 1.72, 5.02, 64 | over 5.94, 2.90, 2.99 | 3.17, over 1.02, 1.87 | none, 18, 16 | 676, none, 62 | 6, 6, 1 | 9, 7, 1 |
| `uplink-fifo-thin-heavy-9000` | 0.62, 0.85, 0.78 | 417, 266, 303 | 0.61, 0.74, 0.69 | 70, 18, 9.53 | 1.61, 1.55, 1.55 | 1.08, 1.07, 1.11 | 19, 23, 32 | 57, 296, 353 | 0, 9, 2 | 8, 3, 13 |
| `uplink-priority-full-doubling-9000` | 1.02, 1.11, 1.30 | 1.54, 1.01, 0.69 | 0.90, 0.99, 1.14 | 1.60, 1.01, 0.68 | 1.28, 1.18, 1.62 | 1.51, 2.08, 1.51 | 185, 945, 58 | 25, 30, 193 | 0, 2, 20 | 0, 8, 23 |
| `nic-fifo-aged-doubling-9000` | 0.95, 1.28, 0.92 | 0.80, 1.14, 1.09 | 0.91, 1.16, 0.91 | 0.73, 1.02, 1.16 | 1.69, 1.93, 1.53 | 1.60, 1.86, 1.70 | 77, 70, 47 | 39, 5, 87 | 1, 2, 2 | 1, 1, 1 |
| `nic-priority-full-bursty-1500` | 0.87, 1.10, 0.59 | 1.28, 2.71, 0.81 | 0.82, 0.99, 0.61 | 1.17, 2.54, 0.72 | 2.18, 2.49, 3.56 | 1.63, 2.27, 1.92 | 25, 28, 40 | 101, 65, 127 | 2, 2, 19 | 1, 20, 20 |
| `disk-fifo-full-burst-9000` | 7.61, 9.11, 0.67 | 0.71, 0.58, 0.50 | 1.69, 4.47, 0.63 | 0.60, 0.50, 0.41 | 1.47, 1.30, 1.49 | 6.40, 5.66, 6.51 | 15, 37, 8 | 419, 153, 866 | 6, 2, 3 | 3, 2, 2 |
| `disk-fifo-aged-bursty-9000` | 0.86, 2.78, 0.79 | 1.57, 1.13, 0.81 | 0.44, 1.01, 0.58 | 1.49, 0.90, 0.68 | 1.49, 1.38, 1.22 | 1.48, 1.49, 1.67 | 8, 18, 20 | 51, 11, 140 | 2, 4, 2 | 3, 6, 8 |
| `iops-fifo-thin-steady-9000` | 1.98, 7.03, 1.73 | 1.51, 1.57, 1.78 | 1.36, 6.58, 1.34 | 1.35, 1.44, 1.56 | 1.56, 2.27, 1.80 | 2.38, 2.36, 2.91 | 364, 427, 236 | 367, 223, 119 | 1, 0, 1 | 1, 0, 2 |
| `iops-fifo-full-doubling-9000` | 0.47, 1.09, 0.88 | 1.07, 0.94, 0.78 | 2.46, 0.94, 1.56 | 1.90, 0.98, 1.15 | 3.05, 3.90, 6.40 | 9.22, 4.63, 5.88 | 20, 219, 9 | 48, 62, 20 | 2, 8, 7 | 5, 5, 2 |
| `cpu-fifo-full-steady-9000` | 1.17, 2.84, 1.48 | 2.61, 1.63, 1.79 | 0.92, 1.92, 1.07 | 2.26, 1.53, 1.57 | 1.14, 1.17, 1.59 | 2.55, 2.32, 2.54 | 67, 66, 158 | 76, 203, 74 | 5, 0, 5 | 0, 1, 3 |
| `cpu-fifo-thin-bursty-9000` | 0.13, 0.65, 0.65 | 1.66, 1.48, 1.80 | 0.20, 0.51, 0.21 | 1.45, 1.26, 1.65 | 1.62, 1.70, 0.99 | 2.44, 1.53, 2.08 | 23, 22, 34 | 29, 20, 32 | 2, 2, 6 | 2, 4, 5 |
| `none-fifo-thin-steady-9000` | 0.83, 0.94, 0.87 | 1.86, 1.28, 1.02 | 0.75, 0.91, 0.73 | 1.71, 1.26, 0.93 | 1.57, 0.90, 1.39 | 2.95, 1.18, 1.24 | 72, 958, 301 | 30, 93, 40 | 5, 2, 8 | 7, 1, 8 |
| `none-fifo-aged-burst-9000` | 1.00, 2.41, 2.03 | 1.84, 1.96, 1.73 | 0.91, 2.18, 1.68 | 1.61, 1.90, 1.43 | 1.38, 2.04, 2.14 | 1.49, 1.07, 1.14 | 334, 105, 997 | 239, 249, 386 | 3, 14, 1 | 1, 3, 2 |

### Drawn cases

| Case | p99: new | old | Unaffected: new | old | Time: new | old | Estimate error, %: new | old | Steal, %: new | old |
|---|---|---|---|---|---|---|---|---|---|---|
| `link-fifo-thin-doubling-1500` | 0.76, 0.86, 1.08 | 2.22, 2.22, 2.01 | 0.63, 0.76, 1.04 | 1.90, 1.97, 1.48 | over 6.42, over 6.16, 6.99 | 8.13, 7.09, 4.90 | none, none, 28 | 31, 37, 39 | 6, 3, 17 | 7, 2, 13 |
| `nic-fifo-thin-burst-9000` | 0.45, 1.91, 0.77 | 114, 11, 10 | 1.29, 1.91, 0.81 | 8.38, 13, 7.99 | 2.37, 2.35, 2.74 | 1.50, 1.38, 1.76 | 57, 22, 22 | 22, 59, 55 | 9, 11, 30 | 8, 2, 6 |
| `link-fifo-full-doubling-1500` | 0.81, 1.34, 2.16 | 1.76, 2.29, 18 | 0.83, 1.09, 2.51 | 1.59, 1.89, 2.66 | 5.22, 4.48, 4.78 | 2.48, 3.11, 6.27 | 72, 36, 27 | 110, 66, 81 | 10, 1, 4 | 0, 0, 11 |
| `nic-fifo-aged-heavy-1500` | 0.84, 0.87, 1.13 | 168, 28, 21 | 0.68, 0.88, 0.92 | 31, 14, 7.81 | 2.22, 1.81, 2.15 | 1.29, 1.20, 1.18 | 28, 63, 20 | 39, 640, 102 | 1, 0, 0 | 1, 0, 1 |
| `nic-priority-full-steady-9000` | 0.85, 1.05, 1.07 | 0.78, 1.26, 1.26 | 0.79, 0.84, 0.94 | 0.83, 1.10, 1.07 | 1.46, 1.70, 1.76 | 1.36, 1.48, 1.90 | 76, 194, 75 | 100, 62, 87 | 3, 1, 4 | 5, 2, 12 |
| `uplink-fifo-full-heavy-1500` | 1.10, 2.02, 1.39 | 280, 200, 195 | 1.02, 1.28, 0.87 | 22, 17, 89 | 1.64, 1.78, 1.65 | 1.10, 0.99, 1.05 | 24, 29, 31 | 761, 1204, 896 | 0, 3, 1 | 0, 1, 2 |

### Storms

| Case | p99: new | old | Unaffected: new | old | Time: new | old | Estimate error, %: new | old | Steal, %: new | old |
|---|---|---|---|---|---|---|---|---|---|---|
| Network storm | 4.38, 6.04, 0.78 | 2.54, 5.80, 18 | 0.86, 0.87, 0.64 | 5.35, 2.11, 3.10 | 1.89, 1.94, 1.79 | 1.58, 1.72, 1.51 | 61, 27, 347 | 58, 39, 184 | 30, 5, 27 | 2, 22, 1 |
| Disk storm | 2.83, 1.19, 0.78 | 0.76, 0.80, 1.09 | 1.18, 1.38, 0.85 | 0.70, 0.74, 0.47 | 2.54, 3.34, 2.10 | 12, 2.78, 2.26 | 36, 108, 14 | 19, 197, 213 | 17, 7, 1 | 10, 5, 10 |

| Worst write p99 in ms: no fault / floor / rebuild | New | Old |
|---|---|---|
| Network storm | 36 / 63 / 347, 19 / 25 / 191, 32 / 38 / 38 | 17 / 1,321 / 4,196, 26 / 38 / 275, 23 / 43 / 985 |
| Disk storm | 9 / 185 / 655, 15 / 13 / 26, 12 / 17 / 17 | 14 / 19 / 18, 12 / 16 / 16, 14 / 11 / 22 |

## What the misses show

- **Rebuilds leave links idle.** In the first run of `link-fifo-thin-doubling-1500`, no link was over 50% used, and 10 of 48 volumes were still degraded
  after 150 s. The median write took 26 ms without a fault. The controller probably takes that delay, which is the kernel's cost per packet, for a queue.
  It was not traced.
- **A saturated primary delays its busiest volume.** In the first run of `link-priority-aged-heavy-1500`, one server's egress was 99% used, the busiest
  volume's p99 was 5.3 s, and three volumes stayed degraded from 75 s to the timeout. The other runs had 292 and 130 ms, and old had 14 to 20 s.
- **Disks after a burst are faster and worse for guests.** `disk-fifo-full-burst` took 12 to 14 s instead of 54 to 61 s, with a p99 of 40, 68 and 6 ms
  instead of 4 to 5 ms.
- **Load alone still causes elections.** In one run of `cpu-fifo-thin-bursty`, two servers with half a core did not answer the controller's pings, which caused 32.
  In two storm runs, filling the volumes made a server count as slow at disk writes, which caused 3 and 5.
- **The verdict `eviction` is too broad.** Three runs have it, but their controllers evicted only replicas of silent servers. It counts every
  volume that one status does not list as healthy, presumably also during an election or a handover.
- **A slower reference loosens the target.** Over all cases, the median no-fault p99 was 1.07 times old's. In the two `cpu` cases and in `none-fifo-thin-steady` it was
  2.1 to 2.3 times old's, so their ratios overstate the gain: the p99 during the rebuild was 1.41, 0.79 and 0.75 times old's.
  Steal may explain two of these, but not `cpu-fifo-thin-bursty`: 88, 21 and 16 ms against 7 to 10 ms. The first is the run with 32 elections.
- **Large writes on slow links lost throughput.** Filling the network storm's volumes, four at a time, took 145 to 170 s, and about 110 s with old. The cause was not examined.

## Defects found by reading

All three were fixed before the measurements.

| Defect | Evidence |
|---|---|
| Urgent chunks were charged to the minimum share, so a server's other lanes could time out | In a unit test, none of three waiting chunks left during 3 s of an urgent lane |
| A raised `--max-rate` applied only after the reservations at the old rate | One 1 MiB chunk at 10 kB/s reserves 105 s |
| The end of a received run could overflow | A panic with overflow checks |

Two weaknesses remain, neither reproduced. A round of the transport's send window that is acknowledged before any sample counts as zero, which could lower the
window's target on a path much longer than 4 ms. And one urgent chunk lifts the disk's pacing for all bulk transfers of its server, the scrub included.
