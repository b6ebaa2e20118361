# Pacing a rebuild's disk I/O

## First design: search by latency

A network window cannot see a disk that guests share with a rebuild, so each store limits its bulk I/O by the latency
of its own WAL writes (`pacer.rs`). Options that were rejected without building them:

- A duty cycle. A disk with a throughput cap is fast until the cap, so even a small duty cycle exceeds it.
- A floor as a share of the peak rate. Finding the peak is what hurts the guest. Instead the floor is 6 MB/s per direction, and
  latency at the floor retrains the baseline, so an unrelated slowdown cannot starve a rebuild for good.

| Step | Result |
|---|---|
| Slow means 1.5x the learned p99 | Disks limited to 80 MB/s, 12 volumes: p99 ratio 3.4, 3.7x the limit. On unlimited disks it held the short main job at 22 s |
| Writeback spread over 1.5x the WAL's rate, together with network step 4 | The same disks: 1.6, 3.1x the limit (one run each) |
| Slow means 3x | Short main job from 21.6 s to 13.9 and 15.7 s |

Pacing bulk reads risks a priority inversion: writeback waits for earlier readers of its blocks, and the WAL waits for
writeback. So nothing is paced once the WAL is half full, and at most six digests wait for the primary's disk.

Then, in single runs of `disk-storm`:

| Step | Rebuild seconds | Time over the limit |
|---|---|---|
| One rate for both directions, lowered at each slow write | 18.9, 17.9 | 3.0, 2.7 |
| A rate per direction that also counts the other transfers, and the primary's reads reused | 28.3 | 4.2 |
| Only slow time beyond 0.5% lowers it, from the recent peak | 17.2 | 2.6 |
| Separate permits for bulk reads and writes; two regions read ahead instead of eight | 15.4 | 2.2 |
| The rate grows only while it is used | 13.6, and 18.2 on a slower machine | 2.2, 2.9 |

The second row was a regression. Any disk has a slow write per second, each reset the rate to what was measured at that
moment, and with four pacers in series some stage was always recovering.

**Sessions that restarted without a fault** ended with `BaseLaneTimeout`, once each cause had its own reason. A
learner's writes queued for more than 5 s behind reads that the pacer held back. On the slowest machine that happened
seven times in one storm, and not at all with separate permits. A chunk also times out only while it is the oldest now.
Two earlier restarts in an `overload-400` run left no log and did not recur, so the same cause is only likely.

## Second design: remember the throttle's limit (chosen)

Repeated with the corrected fair sharing, the first design gave worst p99 ratios of 2.9, 3.5 and 2.2 in 16.4, 20.2 and
15.0 s locally, and 4.5 in 25.2 s on 12 machines. The runs below had 25 to 60 s without a fault and traced every request to
the disk. The 8-core virtual machines share their hosts: one's no-fault p99 moved between 2.2 and 12 ms from run to run.
So traces decided, and ratios only confirm.

**How the throttle meters.** Linux's `blk-throttle` grants each direction 100 ms of its rate at a time, and saves up one
unused slice. A transfer beyond that waits for the next slice, and so does every later one. `fio` against 30 MiB/s completed
48 writes of 64 KiB in 7 ms and then none for 93 ms. Latency therefore says nothing until a stall has begun, and slow
growth does not avoid the stall, because the saved slice hides the excess at first.

A quiet volume has about 200 writes in a storm, so its p99 is its second slowest write, and one stall of 20 ms on one server
decides the worst of 50. The limit has to be known beforehand.

- At the end of a stall the allowance is empty. The limit is then the maximum of `bytes / (window + 100 ms)` over the windows
  that end there. Against 80 MB/s that gave 78 to 80, from single stalls too.
- Any saturation teaches it for free: a fill, an idle rebuild, a burst of a guest. Twelve stalls that take half of 3 s count.
- Without one, the first stall under bulk I/O teaches it. It counts only if the other direction advanced meanwhile, the event
  loop kept running, and it is twice as long as the stalls without bulk I/O.
- A limit is trusted for up to 60 s of use. Then it grows by 2% per second, accelerating, and is dropped at 1.5 times.
- One direction's limit is where the search of the other begins.
- Every submitted byte enters the virtual queue, which drains at 96% of the limit. Writes that bypass the WAL had not been
  counted at all. Writeback leaves room too: its minimum of 24 MB/s plus a WAL of 9 had exceeded 30 MiB/s without any rebuild.

The latency rule stays for devices that slow down gradually. No real SSD or HDD was available; its tests use a model.
Rejected on paper: a calibration at start, which misses a limit that changes and delays every restart, and storing the limit,
which saves one stall per restart.

The harness used to apply the limit after the fill. It now applies it before, as a real disk has its limit from the start.
`--late-disk-limit` keeps the old setup, in which each direction stalls for 11 to 34 ms a few times.

| Step | Local rebuild, s | 12 machines, s |
|---|---|---|
| The first design | 16.4, 20.2, 15.0 | 25.2 |
| The remembered limit, and a scrub that slows down 16 times during base lanes (it took 8 of the 80 MB/s) | 13.9 | |
| Only primaries as sources | 12.3, 12.4, 13.2 | 21.1 |
| Instead, a backup hands its lane back while its reads are at the limit | 11.8, 12.8, 11.9, 12.1 | 17.5, with 4 cores instead of 2 |
| Four slots instead of two | 11.1, 11.5, 11.4, 11.2, 9.9 | 15.6 |
| Eight slots | | 15.0 |

A backup as the source never relieves the primary's disk, because the primary reads every block for the proof.

**A stall at the start of every storm.** Several servers completed nothing for 21 to 32 ms when the first sessions began,
which gave worst p99 ratios of 9.5 and 13.9 on a quiet machine. New connections and files make Linux double the descriptor table,
and that waits for an RCU grace period. The cause is inferred: the stall has not recurred since nodes grow the table at start.

**The event loop copied and checksummed each MiB** that it read for a base lane or a digest. That now runs on a compute thread.
Loop steps above 0.2 ms in the store went from 123 and 60 per second to 122 and 52 on two noisy machines, so the gain is unproven.

Wrong guesses and attempts without a gain:

- *Any stall that shows no limit is noise.* The throttle's own second stall then masked all later ones. Noise is now learned
  only without bulk I/O.
- *A stall of one direction is a throttle.* Hosts pause a 2-core machine for 10 to 25 ms every 100 ms when it exceeds its CPU
  quota. One server took that for a read limit of 20 MB/s and ended the storm alone. Hence the check of the event loop, and
  that only two matching stalls may lower a limit.
- *The busiest primary sets the time.* On 12 machines it read 13 volumes against a mean of 9.1. Placing fewer learners on such
  servers cut that to 10 to 12, but the storms took 15.2, 15.5 and 15.2 s against 15.6, 15.0 and 14.6, and once over 20 s
  behind a noisy machine. The targets' writes were at their limit for two thirds of the time as well.
- *Writeback bursts starve the lanes.* Slowing a checkpoint round to what its schedule requires, and giving learners'
  checkpoints the bulk queue, gave 10.2, 10.6 and 11.3 s locally and 14.6 s on 12 machines. That is within the noise, and a round
  that overlaps an earlier checkpoint would underestimate its work.
- Letting a backup that is the source also supply the reference digest would balance the reads. It was not built, because the
  proof would no longer compare the copy with the primary's bytes.

**What remains.** Each byte is read twice, so with equal limits the reads are the bottleneck: 8.4 s locally, against 6.0 to 6.9 s
for the busiest target's writes. With the limit known, no local WAL write waited for the throttle. The tail is that of one
machine which holds all servers: the WAL's p99 rises 1.0 to 1.7 times with 600 MB/s on the shared virtual disk, and pauses of
10 ms hit all servers at once. The control, which has no rebuild, exceeded 2 in about a quarter of the runs.

On a 32-core machine with a busy host, alternating, with 30 s without a fault:

| | 0fa271a | ef0f142 |
|---|---|---|
| Rebuild, s | 13.7, 19.0, 17.6 | 11.0, 14.4, 11.3 |
| Write p99 of all volumes during it, ms | 9.9, 12.2, 338 | 2.8, 6.5, 6.8 |
| Their p99.9, ms | 43, 31, 464 | 5.0, 9.4, 9.9 |
| Their p99 without a fault, ms | 41, 9.3, 8.7 | 8.2, 2.5, 5.2 |
| Worst p99 ratio | 0.95, 2.2, 58 | 1.1, 4.4, 2.0 |
| Control | 8.5, 2.1, 2.0 | 2.3, 21, 4.5 |

The figures in `docs/performance.md` are from 92030b6, without link-time optimization. The hosts were busier then than in the steps
above. An unthrottled idle rebuild with the same disk code ran at 706 to 916 MB/s on a quiet machine whose disk wrote 1,579 MB/s,
against 551 for 0fa271a. Its three passes then moved 2.1 to 2.7 GB/s over that one disk.

## Failovers without a fault

A server falls silent when a WAL write is older than half the failure timeout. Large writes of several volumes queue for over
a second on a slow disk, so a disk that advanced at its full rate counted as stalled. One backup was evicted that way while 200
volumes were filled. Eight volumes with `fio --bs=1M --iodepth=8` on disks of 20 and 30 MB/s reproduced it:

| A write's age counts from | Elections in 15 s | Evictions | Guests' MB/s |
|---|---|---|---|
| Its submission | 48, 48 | 1, 1 | 9 |
| The completion of the last earlier write (chosen) | 0, 3, 0, 0, 0, 0 | 0 | 29 to 30 |

The three elections of one run left no log and were not traced. Bounding the writes in flight would need the disk's rate
before the first stall. A write that later ones overtake still counts as stalled.

Another program behind the same limit still silences a server, as intended. Copying 49 MB to every server's capped disk stalled
guests for 0.76 s. The earlier run with two evictions wrote its traces to that disk, which is the likely cause.

## The main job's tail is not mainly the disk's

With the data and index files in memory, so that no bulk I/O reached the disk, the short main job gave p99 ratios of 2.23, 1.58
and 1.52 in 20 to 24 s. With them on the disk it gave 1.64 in 18 s, and 2.27 and 2.29 in 10 s. The ratio follows the rebuild's
rate. In a traced run the guests' p99 rose by 5.1 ms and the WAL's by 1.5 ms.

## Hole punching

`tervol-harness neighbor` had one case of 3.3 times. A traced run had one of 8 times, and its slow seconds were exactly those
with punches: a 4 MiB punch took up to 16 ms (p90) on ext4 with `discard`, and the WAL's p99 rose from 1.5 ms to 12 to 19 ms.

| Alone, one punch per 10 ms | None | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|
| p99 of durable writes beside it on two machines, ms | 0.6, 0.4 | 0.7, 0.6 | 0.8, 0.9 | 1.6, 1.8 |

Calls now adapt to about 1 ms and take a tenth of the time while a guest is active (`puncher.rs`). The WAL's p99 during punches
was then 1.8 to 3.5 ms. Space returns at about 10 MB/s per server on that disk, and at the full rate without guests or when the
disk is full. The sequential-write cases of four runs had ratios of 0.9 to 2.3 in three, and 6.0 and 8.9 in one, almost without
punches, on a machine whose light volume also reached 17 ms alone.

`scripts/check-history` then held several GB for 0.6 GB of volumes, and the slow punching was suspected. That guess was wrong:

| Punching | GB after about two minutes |
|---|---|
| The old rate while free space falls (eaed980) | 11.4 |
| Slow only in live replicas, and only while a tenth of the disk is free (chosen) | 10.0 |
| Always the old rate | 11.4 |

Much of that space returned within seconds when the load paused, and the largest files had up to 770 MB. The cause is open. The second
rule stays, because only a live replica reuses its free space and so has a bounded backlog. Deleting a volume can therefore still delay
guests. The neighbor runs were not repeated after it.

## The proof's reads

Each byte was read three times: by the source, by the primary for its digest, and by the learner. A primary that is the
source now keeps what it read until its digest has hashed it. The digest still covers the primary's own data, verified
against its checksums, and the learner's read-back is unchanged. Rejected: comparing only stamps and CRCs with the
primary when a backup sends, which would reduce "byte for byte" to 32 bits per block. So a backup as the source still
costs three reads, and the controller uses one only to balance a storm. With one survivor nothing is kept, because the
proof waits for the whole copy.

An unthrottled idle rebuild went from 257 MB/s to 295 and 342 with the second link pacer, and stayed at 292 with the reuse.
The real limit was that digest records counted as guest requests, which kept bulk I/O at two transfers of 256 KiB.
Without that, and with a deeper queue, it ran at 550 and 709 MB/s.
