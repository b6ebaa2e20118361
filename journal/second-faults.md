# A second fault during a catch-up or a rebuild

## Problem

A learner reads all its blocks before it counts, which takes hours for a full disk. Model testers combined that read with ordinary events, on release 0.3.1:

| Event | Effect | Cause |
|---|---|---|
| The other backup, or the primary, restarts for 2 s | The guest waited 14 s at 0.5 GiB and 36 s at 1.5 GiB | Digests are log records. To commit them, the primary evicted its last backup after 1 s. That backup had restarted, so it read all its blocks too |
| An election | The read started again at region 0 | The position belonged to one epoch, and to the last session only |
| A server with 15 clones restarts | It read 17 times what it stores | Each proof read the whole image |

## The last backup stays until the learner has read everything

| Option | Verdict |
|---|---|
| Evict after 10 s | Covers no reboot, and adds 9 s if the member never returns |
| Evict once the learner's estimated remainder is shorter than the absence so far | The learner cannot progress meanwhile, so the wait for a dead member doubles |
| Let the evicted member rejoin after a restart if nothing was saved since | That is the shortcut that [kept old damage](bugs/returning-replica-kept-old-damage.md) |
| Digests outside the log, at the frozen commit LSN | Would also compare the tables before the eviction. It needs new messages, and a second way to order a digest among writes |
| The learner reads ahead of the digests (chosen) | The reads need neither the primary nor a commit. Only the comparison does |

After 0.4 s without a commit, the learner runs the job of a digest on its next copied regions, and discards the hash. The later digest skips the versions through the LSN of that job.
Its acknowledgments carry a nonzero `digest_step_count` while it has unread regions, and the primary keeps the last backup until that is 0, or has not changed for 10 s.
No message changes for this. A learner of 0.3.1 reports 0 as soon as its digests have ended, and a primary of 0.3.1 evicts as before.

**A crash of the primary** had a second cause. The new primary's base is its commit LSN, which it cannot advance alone, and the learner refused any base before the end of its log.
An incomplete learner now needs only its applied LSN to be covered, because no stamp on its disk exceeds that. It can still have heard of one commit more than the backup.
From cluster version 8 it then names that position (`BaseOutdated`), which the primary commits as any follower would.

The simulator's volume takes 8 s to read, and the member never returns. Ten seeds each, with and without the read-ahead:

| Session; lost member | Guest's wait without, s | With, s | Data read after the eviction, without; with |
|---|---|---|---|
| Catch-up; backup | 7.2 to 10.1 | 7.3 to 10.2 | 75 to 100%; 0 |
| Catch-up; primary | 8.5 to 9.6 | 8.3 to 9.6 | 90 to 100%; 0 |
| Copy; backup | 14.7 to 18.2 | 8.1 to 12.9 | 94 to 100%; 0 |
| Copy; primary | 15.0 to 17.6 | 8.6 to 12.0 | 94 to 100%; 0 |

A copy gains because its read-back now overlaps with it. In most seeds a catch-up ends up to 0.1 s later, because the eviction and the remaining digests follow the reads.

**What remains.** After the eviction, both sides still hash their tables, 8 KiB per region and pass. A member that returns in that time waits for it.
The last backup is also still evicted at once if no session can start without a commit: after a restart of the new primary, or if a former member's complete log is ahead of the base.
An incomplete learner that has restarted accepts such a base (`keep_last_backup_after_restart_of_learner_and_primary`). It was wrongly thought to have later stamps. Only the data of a block can be later, and then it is
that of a committed record, which the primary has and sends again before any digest.
A learner also sends no `BaseOutdated` until its first reply from the controller names the cluster version.
The same holds with `catch_up_skips_old_blocks`, for data that a checksum conversion withholds, and if a repair has not made a block readable.

## The position outlives sessions

`LocalState::read_regions` has the regions whose digest or read-ahead has succeeded. A later session skips their versions through the verified watermark.

### Why P3 holds

The promise has two parts: every stamp and checksum equals the primary's, and every block was read. The first is untouched, because every session still ends with a barrier that reads all table pages.
For the second, a digest skips a version in three cases:

| Skipped | Read by | Why the disk still has that copy |
|---|---|---|
| At most the verified watermark, in `read_regions` | An earlier job of this process, since the replica was last a member | No base lane sends a version at or below that watermark. A recopy lowers the watermark to 0, so its digest reads everything |
| At most the LSN of an earlier job of this session | That job | It covered only regions that were copied, and the store refuses later chunks for them. The next session forgets these LSNs, because its base lane may rewrite the versions |
| A version of an image, at most the watermark | Another replica's proof, in a read that began during this session | It is the same copy in the same file, and no lane rewrites it |

As before, a guest's write that follows the read of its region is not read. So each case is a read that the one session of 0.3.1 could have made itself, at an earlier time.
**That time is the cost:** damage that follows the read goes unnoticed, and the read may now be as old as the learner's first session in this process. It was as old as its first session in this epoch.
A server without a spare can be cut off for months, and the scrub skips incomplete replicas. So a session drops a position that has not advanced for 24 hours
(`read_again_after_a_day_without_progress`, which read 0 bytes before). A limit on the age itself was rejected: a paced read of a full disk takes days, and with interruptions it would never end.

The position is dropped by a restart, by a promotion, by a config that may have skipped one, and for a suspect disk, a failed proof or a divergence. Found damage removes its regions, and invalidates the jobs that are reading them,
because a repair answers from memory. 0.3.1 went back to the first damaged region.

### The check

The audit of a promotion accepts an unreadable block only if its damage followed the digest record of its region in the current epoch. Dating all reads from the first session instead would have hidden a missing read.
So the simulator records the requests for each data page, and also accepts damage whose page was read before it, since the first `StartRebuild` of that process, or was written after a digest. It believes nothing that the learner reports.
At first any digest of an earlier epoch excused a write, also the lost write of a later base lane. `SkipReadBack` then passed the audit in `read_block_that_a_later_epoch_sends`, so a base chunk now needs a later digest.

| Mutation | Scenario |
|---|---|
| `SkipReadAhead`: the read-ahead reads no data | `repair_damage_that_the_read_ahead_finds` |
| `KeepReadRegionsOfMember` | `read_all_blocks_after_second_eviction` |
| `KeepDamagedReadRegions` | `read_damaged_region_again_in_resumed_session` |
| `ShareEarlierImageRead` | `read_image_again_in_later_session` |

Digests that are running when their session ends are discarded, at most 1,536 regions.

## Clones share the read of their image

One read per server and boot was rejected: it could precede a clone's session by months. The store numbers the sessions, and remembers for 8,192 regions of images which versions were read, and after which session's start.
Each proof reads only the versions that it needs and that are missing, under a lock per region. A read from memory is not shared.

That alone gains little, because only concurrent sessions can share:

| Step | Reads of the image by its volume and 10 clones |
|---|---|
| Sharing in the store, with 4 slots | 4 (calculated) |
| Up to 32 sessions of one image and target take one slot | 2 (simulated) |
| A former member with data does not wait for another learner's copy of the image | 1 (simulated) |

The last was a wrong guess: the wait was meant for empty learners, but held back all clones until the first catch-up had ended.
Each clone still reads the image's table pages twice, 1.6% of a dense image.

## Results

The testers' scripts on real processes, once each, with a development build on a machine whose load average was about 70. The figures of 0.3.1 are the testers'.

| Case | 0.3.1 | Now |
|---|---|---|
| A backup is away for 2 s during a catch-up of 512 MiB: longest write | 13.8 s | 2.9 s |
| The primary is, during a copy | 13.8 s | 3.0 s |
| A second reboot of 4 s: stall with all servers online | 27 s | 0.02 s |
| The primary pauses every 9 s during a rebuild: healthy after | Not in 73 s | 15 s |
| An election after 63% of 256 MiB: read afterwards | 361 MiB | 102 MiB |
| An image of 256 MiB with 15 clones: read after a restart, with the WAL | 4,359 MiB | 516 MiB |
| The same, on a replacement server | 4,175 MiB | 578 MiB |

The waits include the start of the server. A replacement reads the image twice, because the clones inherit it only after its proof.

## A lost chunk of a backup

`resume_rebuild_after_link_cuts` failed once in four runs, and sent 39 MB again. Its logs show that the backup's connection to the learner closed 50 ms into a session.
Only the primary's disconnect ended a lane, so the likely cause is a lost chunk: the backup kept sending, and nothing after that chunk counted as copied before the timeout of 5 s.
A backup now gives up its lane at a disconnect (`take_over_base_lane_after_disconnect_of_backup`).

## A test that dropped the next session's chunks

`resume_rebuild_after_primary_crashes` failed once, with 43 MB sent again. Its proxy dropped every chunk from the crash until the test's next poll, up to 100 ms later.
The new primary's session no longer waits for a commit, so it starts after about 20 ms and could lose its first chunks, which a TCP connection cannot.
A lane's copied position never passes a lost chunk, so the next session repeated all of it. The proxy now drops only the crashed session's chunks.
With the poll delayed by 80 ms, the old rule failed in one of three runs, and the new one in none.
