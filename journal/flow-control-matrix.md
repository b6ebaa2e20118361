# An instrument for flow control

## Problem

The pacers were tuned on one benchmark: full volumes, steady load, a FIFO per server, and loopback's 64 KiB packets. A burst before the
failure broke them, and so did thin volumes. That benchmark also charged the rebuild for the latency of a degraded volume, and reported the worst
p99 of volumes with few writes. `docs/development/matrix.md` describes the new instrument.

## Decisions and wrong guesses

| Question | Tried or considered | Chosen |
|---|---|---|
| How to hold the rebuild back for the floor | A switch in the product would not exist in the released binary. A second cluster has another placement | The floor runs during the replacement delay |
| Load | At 5,000 requests/s an 8-core machine was 61% busy. With 1,500-byte packets through one ingress device, the no-fault p99 was 37 and 149 ms at a quarter of the capacity | 3,000 requests/s, slower links, and one ingress device per link: 14 to 30 ms. The simulator gives 8 to 9 ms, so the kernel's cost per packet is still visible |
| Packet order | I assumed that loopback keeps it. Behind a rate limit it delivers on whichever core dequeues: 9,000 to 17,000 segments were out of order in a short run, and 2,000 to 3,200 were retransmitted | Receive packet steering: under 50 and under 270. It costs more interrupts |
| The reference for bursts | A burst before every phase gave a no-fault p99 of 69 ms against a floor of 6.7 ms, so the target hid harm | No burst in the phase without a fault |
| 80% load | Fitted to the floor alone, it leaves about 4% once the third replicas receive writes again | Fitted to three replicas. The time limit also counts the new replicas' writes |
| Processor limit | Servers that had started with 8 cores kept polling and used 94% of half a core at 5,000 requests/s. The limit came out at over twice the real rebuild time | Servers restart inside their control group |
| The limit for operations and processor time | Charging a rebuild what it used rewards waste. A fixed cost per byte is arbitrary | A second rebuild without guests or pacing |
| Noise | The hypervisor withheld up to 21% of the processor time, and runs with much of that had up to four times the no-fault p99 | Each row shows it |

## The baseline

`TERVOL_BINARY=<release build of 5c46859> tervol-harness matrix --repeats 3`, with two cases on each of eight 8-core AMD EPYC virtual machines.
That version marks no packets, so priority queues act as FIFOs. Of 48 runs, 6 met the latency target, 21 the time target, 2 both, and 6 the estimate's.

| Case | p99 over target | Unaffected | Time over limit | Estimate error, % | CPU steal, % |
|---|---|---|---|---|---|
| `cpu-fifo-full-steady-9000` | 1.26, 1.87, 1.44 | 0.90, 1.55, 1.09 | 1.69, 2.16, 3.67 | 171, 85, 57 | 14, 9, 3 |
| `cpu-fifo-thin-bursty-9000` | 1.87, 2.91, 2.19 | 1.58, 2.57, 1.67 | 2.74, 1.50, 2.05 | 25, 54, 74 | 0, 0, 0 |
| `disk-fifo-aged-bursty-9000` | 1.57, 1.45, 0.71 | 1.18, 1.08, 0.51 | 1.45, 1.33, 1.31 | 82, 57, 59 | 1, 3, 1 |
| `disk-fifo-full-burst-9000` | 1.30, 0.78, 1.24 | 1.22, 0.69, 1.18 | 1.26, 6.56, 1.50 | 168, 1226, 139 | 0, 1, 0 |
| `iops-fifo-full-doubling-9000` | 0.87, 1.36, 0.98 | 0.68, 1.95, 0.79 | 5.29, 6.11, 4.17 | 228, 32, 66 | 17, 6, 14 |
| `iops-fifo-thin-steady-9000` | 0.76, 1.97, 1.52 | 0.70, 1.99, 1.39 | 2.26, 3.34, 4.58 | 203, 17, 20 | 14, 11, 17 |
| `link-fifo-full-burst-9000` | 10, 22, 252 | 11, 12, 6.69 | 1.30, 1.42, 1.15 | 94, 106, 518 | 11, 19, 21 |
| `link-fifo-full-steady-1500` | 2.38, 1.44, 1.56 | 1.83, 1.15, 1.47 | 3.72, 2.91, 2.59 | 18, 34, 27 | 12, 1, 2 |
| `link-priority-aged-heavy-1500` | 276, 80, 85 | 17, 21, 43 | over 8.10, 1.30, 2.32 | none, 125, 100 | 0, 1, 0 |
| `link-priority-thin-burst-9000` | 10, 10, 11 | 7.08, 8.37, 9.28 | 1.28, 1.57, 1.35 | 22, 45, 40 | 9, 9, 7 |
| `nic-fifo-aged-doubling-9000` | 1.03, 1.39, 1.24 | 1.07, 1.10, 1.26 | 1.99, 1.78, 1.73 | 42, 79, 59 | 1, 1, 0 |
| `nic-priority-full-bursty-1500` | 2.02, 1.91, 3.99 | 2.09, 1.48, 2.82 | 1.54, 2.29, 1.94 | 137, 70, 139 | 2, 0, 1 |
| `none-fifo-aged-burst-9000` | 1.56, 1.21, 2.10 | 1.55, 1.22, 1.70 | 1.04, 1.12, 1.22 | 401, 302, 194 | 1, 0, 1 |
| `none-fifo-thin-steady-9000` | 1.81, 0.87, 2.23 | 1.73, 0.74, 1.91 | 1.00, 1.19, 1.27 | 69, 50, 104 | 7, 6, 1 |
| `uplink-fifo-thin-heavy-9000` | 217, 415, 426 | 16, 13, 20 | 1.11, 1.07, 1.07 | 1077, 278, 1544 | 1, 1, 2 |
| `uplink-priority-full-doubling-9000` | 1.05, 1.19, 1.14 | 1.01, 0.99, 0.94 | 1.47, 1.43, 1.66 | 119, 136, 105 | 7, 6, 5 |

The heavy cases are a new finding: the worst volume's p99 was 8 to 17 s. Thin volumes without a limit did not starve here, with 96 MiB each.

`tervol-harness storm --volumes 48 --volume-size 128MiB` with a burst, on 12 virtual machines of 4 cores and a client of 8, one run each.
Their network is tunnelled, and the client lost 18% and 8% of its processor time.

| Bottleneck | p99 in ms: no fault, floor, rebuild | p99 over target | Unaffected | Time over limit |
|---|---|---|---|---|
| Links of 30 MB/s | 17, 45, 157 | 2.76 | 3.94 | 1.78 |
| Disks of 60 MiB/s | 14, 18, 24 | 1.04 | 0.73 | 2.06 |

## The simulator

It models packets, not flows, because a guest's delay behind a chunk is the quantity of interest. Its no-fault p99 is close to the measured one
where the network dominates: 9.5 against 7.7 to 14 ms in `link-fifo-full-burst`, 7.5 against 6.4 to 7.9 ms in `nic-fifo-aged-doubling`, and 27 against 27 ms in
`uplink-fifo-thin-heavy`. It has no TCP, no loss and no processor time. Its disk is a strict FIFO, while a control group's limit
admits bursts, so a disk controller must pass on both.
