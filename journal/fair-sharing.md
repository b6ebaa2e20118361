# Limits and fair sharing

The window described here was later replaced; see [overload.md](overload.md).

**Problem.** A saturating volume raised the p99 of a light one on the same servers up to 36-fold; the target is 3.
`tervol-harness neighbor` showed it for all four workloads, and for the other gateway too. The gateway's thread, the
connections, the server's thread, the WAL and the disk all serve in arrival order, and one volume may have 32 MiB in them.

## Options

| Option | Verdict |
|---|---|
| A fair queue at each of those stages | Not built: five schedulers, and none helps once the data is in a socket buffer or a WAL batch |
| A fixed small window for every volume | Not built: it would cost a lone volume half its throughput or more (below), and starve any volume on a long or slowly flushing path |
| Steer by the neighbor's latency | Not built: its latency without the heavy volume is unknown while that one runs |
| **A window at the gateway, for a saturating volume that has neighbors** | Chosen. One mechanism shortens every queue, and needs one bit from the servers |

The window grows while the volume's latency is within 1.2 times that at the minimum window, which is measured again every eight
rounds. The reference is not the latency of a single request, because group commit doubles that at any concurrency.

## Choosing the minimum

An idle 32-core machine, commit cc3f22f with the constants read from the environment, both volumes on one gateway, 3 s per case
and one run each. Each cell is the worse of the light volume's read and write p99 ratios, then the heavy volume's MB/s beside it.
Alone, the four workloads reached 162 to 249, 507 to 798, 81 to 103 and 225 to 408 MB/s.

| Window, part, cost of a small request (KiB) | 4 KiB reads | 1 MiB reads | 4 KiB writes | 1 MiB writes |
|---|---|---|---|---|
| Unrestricted | 3.5, 253 | 16.3, 568 | 6.8, 107 | 35.6, 319 |
| 256, 256, 16 | 1.8, 102 | 2.1, 278 | 1.5, 60 | 2.9, 123 |
| 256, 128, 16 (the first guess) | 1.7, 107 | 2.3, 312 | 2.1, 52 | 6.1, 134 |
| 128, 128, 32 | 1.2, 64 | 2.4, 192 | 1.1, 28 | 2.6, 92 |
| 128, 64, 16 | 1.3, 81 | 2.8, 186 | 2.5, 41 | 3.4, 85 |
| 64, 32, 8 | 1.2, 78 | 1.3, 149 | 1.5, 34 | 1.7, 63 |

Large writes are the hard case, and only small windows leave a margin there. Small requests tolerate 16 in flight. The choice is
96, 32 and 8. It is a real trade-off, so `--fair-sharing off` restores the first row for one volume.

With that choice, five runs on shared 8-core virtual machines (commit 45a55f4, baseline p99 2.3 to 4.8 ms) had worst ratios of 1.1,
1.9, 1.9, 2.2 and 4.7. The last began with a baseline of 25 ms, so its machine was disturbed. The idle machine's figures are in
`docs/performance.md`.

## Wrong guesses

- **Shared virtual machines are no good for this ratio.** The first guess measured 0.9 to 1.3 on one whose baseline p99 was 4 ms,
  and 6.1 on the idle machine with 0.9 ms.
- **Little's law over a round** (the integral of what is in flight, over what completed) seemed to give the latency without
  timestamps. It overestimates whenever the window has just grown, so a model path with 5 ms of delay stayed at 7% utilization.
  Real runs on loopback could not show that. The window now keeps send times, and the test requires 60%.

- **A deep backlog was taken to mean saturation.** On separate machines, writes take 4 ms, so an open-loop volume at 5,000 writes/s
  has one too. The window held two such volumes at 6,500 to 8,100 writes/s together, with a p99 of 4 to 6 s, against 20 ms without
  it. Every test so far had used a closed loop on loopback. A volume now has a guaranteed rate: below it there is no window, and
  the window is at least that rate times the latency. An open-loop volume above that rate can still be held below its demand.

## Open

In four of the six runs above, the light volume's p99 was 4 to 19 ms in the baseline that starts 3 s after the heavy volume's last
write, against 1 ms before. That is deferred work of the store, which no window in the gateway reaches. The cause was
[hole punching](disk-pacing.md#hole-punching).

## Limits

IOPS and bandwidth limits are two virtual clocks in the gateway, which is the only holder of the volume and already has its
queue. A limit at the primary would have to hold delayed requests in the memory that all volumes share.
