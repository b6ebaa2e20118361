# Who sends the read probe

## Problem
A read needs a backup's confirmation of the epoch. The primary's probe costs its saturated thread two sends and two
receives per batch, and starts only after the request has arrived.

## Options
- **The primary** probes both backups while it reads its disk. With 32 or more reads on the disk, a probe waits until
  the reads without one are half of them, or until one of those has finished.
- **The gateway** probes one backup, the witness, while it sends the read, and holds the answer until the witness
  confirms the epoch. The read names the witness, and the primary skips its own probe only if the witness votes in both
  the current and the next in-sync set. An election that the primary has not sealed needs the seal of every other
  member, so P2 holds. After 20 ms without a confirmation the gateway reopens its stream, and leaves the probes to the
  primary for a second.

Commit 12a65ed has the second, behind `TERVOL_GATEWAY_PROBE=1`. A real gateway takes that name for a configuration key
and refuses to start, so rename it in `attachment.rs` first; the measurements used `TERVOL_WITNESS_PROBE`.

## Safety of the gateway's probe
Two sets of 4,000 simulator seeds had no stale read. The second had one other violation: at seed 1276 a rebuilt
replica's snapshot differed at its promotion. The probe changes no stored data, and that seed passes once the
store's fix in d0da227 is applied to the commit.

Those seeds prove little, because a gateway that never waits for its witness passes them too. The two scenarios with a
deposed primary do catch that gateway. The correct one returns no stale read in them, but fails their assertion that
the primary saw exactly one unanswered read, presumably because it resends the read after the 20 ms.

## Measurements
`scripts/compare --duration 3s --size 512MiB`, three alternating runs on each of two 8-core virtual machines. The last
row involves no probe, so it shows the noise.

| Workload | Primary | Gateway |
|---|---|---|
| Zipf, 70% reads, 16 volumes, 1000/s | 63, 62, 54; 52, 56, 67 | 59, 48, 63; 53, 54, 70 |
| Random reads of one volume, 1000/s | 51, 75, 58; 59, 62, 64 | 81, 77, 75; 72, 75, 95 |
| Read p50 at depth 1, µs | 169, 140, 169; 165, 161, 173 | 181, 194, 165; 183, 163, 136 |
| CPU per read at depth 1, µs | 798, 642, 781; 713, 709, 794 | 602, 685, 548; 621, 534, 434 |
| Write p50 at depth 1, µs | 514, 522, 594; 518, 453, 440 | 424, 473, 420; 522, 528, 326 |

The main job with 128 MiB volumes, four alternating runs on a third:

| Figure | Primary | Gateway |
|---|---|---|
| Read p99 without a fault, ms | 1.8, 2.4, 2.1, 2.0 | 6.1, 4.6, 1.9, 2.1 |
| Read p99 during the rebuild, ms | 8.7, 10.1, 7.2, 7.3 | 8.5, 6.3, 5.6, 6.2 |
| Write p99 during the rebuild, ms | 9.5, 11.4, 8.4, 7.8 | 14.2, 11.2, 9.8, 11.4 |
| Longest stall, ms | 24, 25, 22, 27 | 44, 33, 36, 41 |

## Decision
The primary keeps the probe. The gateway's is about 25% faster when one volume saturates its primary with reads, and
its reads have a lower p99 during a rebuild. It gains nothing on skewed mixed traffic, and nothing at depth 1, where the
disk read hides the primary's probe. It stalls a volume for 20 ms when its witness fails, and every gateway would need
connections to its volumes' backups.
