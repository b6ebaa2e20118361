# Verification after a start

**Problem.** Only a read shows damage. A member that restarted within the failure timeout, or together with all others, was reported `in_sync` without any read.
With a bit flipped on it and the other two disks lost afterwards, a forced recovery zeroed that block. Keeping an absent member makes every restart such a case.

**Decision.** A restarted member counts in commits as soon as it has the log, and is reported as `verifying` until its process has read everything. The flag is never stored.

## The reader

| Option | Assessment (only the last was built) |
|---|---|
| A pass of the scrub at a higher rate | One request of 256 KiB at a time, and each clone reads its whole image |
| Concurrent reads in the scrub | A third scheduler of reads, still without the sharing of images |
| A proof's read-back without a digest, 64 regions per step and two steps per shard | It already reads 8 MiB at a time, bypasses the page cache, shares images and is paced for guests. The store needed one function |

The shared reads of an image are remembered for 8,192 regions only. So the replicas of one lineage advance together, and not one after the other.

A step reports only its first damage. Its range is then read again in steps that start at one region and double, and the damaged region after the repair.
A checkpoint follows, because a repair bypasses the WAL.

## Other choices

| Question | Choice | Rejected |
|---|---|---|
| Who keeps a move from discarding a copy? | The primary, from a flag in each acknowledgment | The controller. It can refuse a proposal only in `apply`, and an ignored proposal blocks later evictions |
| How does a server learn which volumes have the fewest verified members? | The leader sends the counts every 10 s while the server has data to read | A field in each append, which an idle or leaderless volume sends rarely or never |
| What if a heartbeat predates a clone? | The leader counts the clone as unverified on each server with an unverified replica, until a heartbeat knows it | A positive flag per replica. Every new volume would be `verifying` for one heartbeat |
| The minimum rate | All data in 24 hours | A constant. 16 MiB/s is a week for 10 TB, and half of a throttled disk |
| When is a member lost, so that pacing ends? | When it has left the set or its replacement is being copied | When it is absent. Every step of a rolling restart would then slow the guests of the previous rack |
| What is the first rack of `server restart`? | The first of one command, which `--all` makes possible | Inferring it from the servers' start times across a loop of commands |

A move that waits for a verification keeps four members, which blocks the next rack's maintenance. So balancing skips unverified volumes, and a volume with a move is read first.

## Measurements

One run each, with a dev build on 32 cores under a load of about 90. A control group limited the reads of one server, which verified 1.5 GiB on a loop device in memory.
The guest's primary was on that server, with 300 reads and 300 writes of 4 KiB per second.

| Read limit, MB/s | Rate without a guest | With the guest | Read; write p99 during it, ms | Afterwards |
|---|---|---|---|---|
| 100 | 100 | 89 | 6.1; 7.2 | 5.6; 5.3 |
| 300 | 302 | 292 | 13.2; 11.1 | 6.3; 7.2 |

The second row covers only 0.9 s and 280 requests of each kind, so it neither shows nor refutes the target of 1.5 times the p99. Without a limit, the read ended before the
measurement began. No disk whose limit is unknown to the server was measured. With five clones, the simulator's server reads their image less than 1.5 times.

At 1.2 GB/s, the first rack's verification of 10.6 TB per server takes 2.5 hours, and at 280 MB/s 10.5 hours (calculated).

## Known limits

- A repair's read on the peer queues behind that peer's own verification, by up to 16 MiB.
- A disk that needs over half a failure timeout for one read of 1 MiB counts as stalled. One of 10 requests per second did too, while 6 MiB of reads were in flight whatever its rate.
  A shard now keeps at most what the disk has read in the last 0.5 s (`report_no_stall_of_slow_disk_during_verification`).
