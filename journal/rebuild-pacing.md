# Pacing a rebuild without a configured speed

## Problem

The baseline's base lane had one delay-based window: it aimed for 4 ms of queueing, measured from sending a chunk to
its disk write. The main job showed two faults. The worst volume's p99 rose 4.5x (2.4 to 10.7), and the rebuild took
3.1x the link's limit, because disk jitter in the signal also closed the window.

"Short main job" below is `scripts/bench --volume-size 256MiB --no-fault-duration 10s --warmup 2s`. Steps 1 and 2 ran on
an idle 32-core machine; the others on 8-core virtual machines whose no-fault p99 varied from 3 to 15 ms between runs.

## The network

| Step | Change | Result |
|---|---|---|
| 1 | The baseline's window | Short main job, three runs: p99 ratio 8.97, 9.02, 16.4; rebuild 9.0 to 11.3 s |
| 2 | The learner confirms receipt before disk I/O, the target falls to half the least round trip, and a log backlog leaves through the same window | Alternating with step 1: 2.05, 2.05, 2.43; 14.0 to 14.3 s |
| 3 | A window below one chunk means a pause after each chunk; the disk pacer; a backup as the source | 1.80; 22 s. An unthrottled rebuild under load fell to 18-23 MB/s, and the skewed one took 2.57x the idle time |
| 4 | Delay is measured against the median of spaced probe chunks, with that median as the target; a guest counts as present for 100 ms instead of 1 s | Unthrottled under load 65 MB/s (107 with pacing off); skewed 1.32x; idle link use from 90% to 99% |
| 5 | The target is a third of that median | Eight alternating pairs against step 4: p99 ratio median 1.98 (1.15 to 3.15) against 1.96 (1.19 to 5.55); 18.5 s against 14.7 s |
| 6 | Equal steps up and down, so that jitter alone cannot close the window | 12 separate machines: 50.5 s, against about 52 s after step 3, so no gain. Local storm of 50 replicas: p99 ratio 5.7 and 9.3 |
| 7 | The unloaded round trip is at most three times the least one (chosen) | The local storm: 2.3 and 2.9, taking 58 s instead of 50 to 54 |

Alternating with the baseline on the idle machine, step 7 gave p99 ratios of 1.26, 1.92 and 2.19 against 20.6, 9.4 and
132, and full redundancy after 20.0, 17.3 and 17.5 s against 17.2, 18.0 and 17.0 s. That includes every other change
since the baseline. In `docs/performance.md`, the main job, the local network storm, and `idle`, `uniform` at 1 GiB and
`skewed` are from step 7; the local disk storms, the other experiments and the alternatives are from step 6, and the
separate machines from step 5 or 6. All precede the bound on the copy's lead, described below.

Wrong guesses:

- *A probe sees an unloaded path.* With two sessions per target, each measured the other's queue and added its own.

- *The least round trip is the unloaded one.* On virtual machines a thread's wake-up varies by more than the target,
  and the guests' own requests queue too. Both counted as the lane's delay and held the window at its floor (step 3).
- *One write per second is an idle guest.* It kept the tight target active 63% of the time.
- *A smaller target lowers the typical p99.* Step 5 changed only the worst run, and cost 25% of the speed. It stays
  because latency is the headline figure, but the evidence for it is one bad run in eight.

## The disk

A network window cannot see a disk that guests share with a rebuild, so each store limits its bulk I/O by the latency
of its own WAL writes (`pacer.rs`). Options that were rejected without building them:

- A duty cycle. A disk with a throughput cap is fast until the cap, so even a small duty cycle exceeds it.
- A floor as a share of the peak rate. Finding the peak is what hurts the guest. Instead the floor is 12 MB/s, and
  latency at the floor retrains the baseline, so an unrelated slowdown cannot starve a rebuild for good.

| Step | Result |
|---|---|
| Slow means 1.5x the learned p99 | Disks limited to 80 MB/s, 12 volumes: p99 ratio 3.4, 3.7x the limit. On unlimited disks it held the short main job at 22 s |
| Writeback spread over 1.5x the WAL's rate, together with network step 4 | The same disks: 1.6, 3.1x the limit (one run each) |
| Slow means 3x (chosen) | Short main job from 21.6 s to 13.9 and 15.7 s |

Pacing bulk reads risks a priority inversion: writeback waits for earlier readers of its blocks, and the WAL waits for
writeback. So nothing is paced once the WAL is half full, and at most six digests wait for the primary's disk.

The proof reads each byte on the primary and on the learner, in addition to the source's read. With equal read and
write limits, reads are therefore the bottleneck, at three times the rebuilt bytes. Keeping base-lane data in memory for
the primary's digest would remove one read, but only if the primary is the source. It was not built.

## The guest

A follower that lags beyond its target gives the guest credit for each acknowledgment, a little less than it
acknowledged. That needs no rate estimate and stops by itself when the follower stalls.

The base lane needs a guaranteed share, and a fixed one cannot work: 5,000 writes/s leave 15% of a 25 MB/s link, so a
share above that would pace a guest that fits, while a 6x bound under skewed overload needs 17%. The guarantee is
therefore a schedule. Both lanes together may carry half the volume plus 4.5 times what the cursor has passed.

## The copy's lead over the proof

A fault test once resent 5.9% of a volume after a failover, against a limit of 5%. Only verified regions keep their
watermarks, and the copy could lead the proof by 256 regions whatever the volume's size. That the proof lagged on the
loaded machine is inferred, not observed. The lead is now 3% of the volume. It stays at 256 regions while the log lane
delays the proof, so a skewed or overloaded rebuild of a small volume can still resend more than 5%.

The bound costs speed on small volumes. On the 8-core machines, in single runs that did not alternate with the previous
version: the short main job took 23, 26 and 28 s instead of 16 to 22, with p99 ratios of 1.0, 1.5 and 2.1; `idle` 44.9 s;
`uniform` 1.11x the optimum; `skewed` 55 s; `idle-unthrottled` 271 MB/s; the network storm's worst p99 ratio was 3.25.
`overload-400` still took 141 s, but with three sessions and 173 MiB of log; the two interruptions were not traced.

## Open

- Storms miss the time goal. Lanes keep one or two 16 KiB chunks in flight when round trips are long and scattered.
  Untried: one window per target instead of per session, and steering by the guests' latency itself.
- Admission counts source slots at the primary, although a backup now sends.
- A 30-minute saturation run gave no result: the load generator keeps every sample, and the kernel killed it at 31 GiB
  in about the 30th minute.

## The alternatives

The figures of fixed rates, coalescing and the base lane's source are in [performance.md](../docs/performance.md).

- **Coalescing** needs no atomic batch. If the overwrite is committed, the block's stamp on the primary exceeds any
  watermark between the two records, so a later session resends it. The lane waits for overwrites only while more than
  20% of writes are rewrites, because waiting also delays the proof.
- **A backup as the source** runs the whole lane rather than half of it. Splitting needs two cursors and gains nothing
  when the target is the bottleneck.
