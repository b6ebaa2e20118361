# Defects that need 100,000 seeds

After the changes to flow control, space and clones, 500 seeds passed, but large runs did not. None of the failures
was a wrong answer. A seed reproduces only at its commit.

| Seed, commit | Symptom | Cause | Fix |
|---|---|---|---|
| 5008811877, 4778bdc | 36 rebuilds in a row ended with `SourceDamaged` | A repair counted a logged write as an overwrite. On a saturated disk the hot block always had one | Only applied writes outdate a reply |
| 5109901034, 7d83cd7 | A sole member stayed damaged, 12 s after its disk was repaired | A new clone read through a repaired replica into the lost table page of that one's source | See below |
| 5109408405, 7d83cd7 | A guest stopped for good behind one cut link | The balancer moved the primary while the gateway could not hear the controllers | A former primary sends the gateway each election's config |
| 5209507194, a build near 423ad46 | A learner was promoted with a damaged block | It shared a sibling's image from that one's source, and so bypassed the sibling's repair | A sibling with repairs becomes the source itself |
| 5309001653 and others, 03ba9f4 | Snapshot reads never finished on disks with 500 operations per second | Each retry queued the reads again and discarded the answers to the earlier ones | A read keeps its sequence, any attempt's data counts, and a replica queues it once |
| 5617906582, 85e163d | Every rebuild onto a server with lost table pages ended with `LearnerStalled` | The delay for dead space was per batch, so a 64 KiB WAL took 80 KB/s. That probably also slowed the first seed | The delay is per byte. Nothing changes for a WAL of a size that can be configured |
| 6000575289, 9146f83 | A sole member regained redundancy only after 151 s | The base lane read the lost page of an unchanged region, unless its group happened to be resident | It skips such a region, as the digest does |
| Found by reading | A backup exceeded its log bound by 3% | An append grew to 128 KiB whatever the window had left. The failing seed was not replayed | The window limits the append |

## Clones of a repaired replica

Clones ignored their source's restoration marks, because a peer of the source lacks the versions of a deleted snapshot. So a
lost page stayed latent for good, and each later clone began with a damaged replica.

| Option | Verdict |
|---|---|
| Let the checks tolerate it, or create no such clones | Hides a real loss of redundancy |
| Scrub each new clone | Costs a read of the whole image per clone, and the seed left only 3 s |
| Trust the marks while the source has the snapshot | The clone skips its own repair, and is damaged again when the snapshot is deleted |
| Flag a mark if all clones are of live snapshots at that moment | Chosen. It stays true, since later clones are of live snapshots too. The flag's bit already exists on disk |

That left the marks of a rebuild untrusted, and those made while a clone of a deleted snapshot exists. In seeds 6000656469 (9146f83) and
7000144911 (23510e7), a new clone met such marks, and its other replicas failed within seconds.

| Option | Verdict |
|---|---|
| A flag in each new clone | A later mark must revoke it, which orders the checkpoints of two replicas |
| A counter of marks in the source, copied to each clone | A crash can reuse a value |
| The source lists the snapshots that its marks cover | Chosen. The list is in the same checkpoint as the marks, and an empty one is safe. So it is an optional suffix of the manifest, and the format version stays |

Cloning a snapshot adds it to the list, and a mark that is made without the snapshot's versions removes it. The first clone starts a checkpoint of its source.
After a crash before that ends, the clone needs a repair as before. Adding all live snapshots at a start would close that gap, but is
unsafe: a forced recovery makes a replica complete before it deletes the snapshots.

Both seeds fail at 23510e7, and pass there with this rule and a list that survives restarts. With the list only in memory, both still failed.

Removing the snapshot from the list was too coarse. In seed 60004706 (e38897c), a clone passed its proof through earlier marks. Its source then restored
other blocks, which made 128 of the clone's blocks unreadable before its promotion. The first fix excluded only the new marks' blocks, in a bitmap per listed snapshot. The manifest
held that bitmap, so it had a limit of 256 KiB, above which the bug remained. Without a limit it could reach 32 MiB per TiB and snapshot.

Now each mark stores a generation, and the manifest lists the excluded generations. A generation ends when the set of snapshots that new marks cover changes, so a
rebuild adds at most one number per snapshot. Generation 0 is encoded like the earlier marks. The test is `keep_a_clone_readable_after_its_source_restores_over_130_000_separate_runs`.

Seed 60001638 had the same symptom and another cause. Faults dropped every write to both manifest copies during the session, so the audit recovered an earlier
checkpoint, whose table page was already punched. The checker counted that punch as damage, but expected the proof to find it, which had read the new page. With a stale checkpoint, damage now counts from the start of the session.

## A timeout that the rate limit made impossible

In seed 5209300552, base lanes ran at the configured limit of 256 KiB/s throughout the 60 s that the check allows. Redundancy was
back after 43 s, and the balancer then began a move of 22 s. If only planned moves remain, the check now waits once more, for the bytes of
the busiest sender divided by the limit.

In seed 7000156467 at 23510e7, one source sent at the limit for all 60 s, this time for repairs. The same extension for all repairs would
hide slow recoveries in every seed with a limit, and reward a rebuild that restarts forever. So repairs get it only if it exceeds half of
the timeout, and only for as many bytes as two copies of the reference model have.

## A follower's log bound

| Seeds | Cause | Fix |
|---|---|---|
| 6000670233 and 6000428696 at 9146f83 | A follower logged an append before the commit that it announces, so a restart recovered two records that each exceed the budget | With a window of unapplied records, it applies first. Doing so always would cost a commit marker per append instead of one per batch |
| 7000138113 at 23510e7 | Copies of 70 old appends reached a rolled-back disk in one batch | A follower drops appends while a window of its log is not durable |

A limit on the unapplied records was rejected: a new primary commits its tail only once a backup has accepted all of it, so that limit
could deadlock. Durability needs only the follower's own disk.

The primary itself exceeded the window after a gap, because it forgot the appends that had arrived but were not durable. With the
follower's limit, each retransmission to a slow disk would have caused the next one. Those appends now stay in flight.

## Acknowledgments that the checker forgot

Both seeds failed at 7eea42ae, and both were errors of the checker. With the new checks they run to their end.

| Seed | Report | Trace | New check |
|---|---|---|---|
| 92001382 | A saved write is flushed on one member | Both backups flushed and acknowledged it at 1.68 s, to a paused primary. A bit flip hit one copy at 3.45 s. Recovery truncated that record and surrendered the vote, and the truncation erased the checker's record of the flush. The primary resumed at 6.44 s | A copy also counts if it was flushed and acknowledged before a start on a damaged disk that did not recover it |
| 93015148 | A replica rejoins without having acknowledged its target | It acknowledged the target twice as a learner, and crashed before its first promotion. The checker recorded acknowledgments only from the first vote on | Recording begins with the session. A session now also discards earlier acknowledgments, and forbids a rejoin until the next vote |

No primary can avoid the first case: it equals damage just after the reply. Excusing every damaged member was rejected, because that
accepts an acknowledgment of a record that never arrived. The first guess, that a disk replacement had erased the record, was wrong.

## Damage that outlasts a proof or a run

| Seed | Report | Cause | Fix |
|---|---|---|---|
| 100053566 | A replica trusts its data despite known damage | A full proof reset `has_found_damage` while a repair was pending. The promotion did not follow, and the next session skipped the old blocks | A pending repair keeps the flag set |
| 100011083 | A saved write is lost | Injected faults destroyed the end of a running primary's idle WAL. Both backups had the records. The simulator took the short log for a torn write, and skipped the restart that exposes it | The simulator restarts that server. The final check is unchanged, and passes |

## Left open

227,500 seeds from 100000000 on ran with the cores of 7eea42ae, and 17 had a violation. A model tester has analysed the six that the table above lacks.
Seeds 100161671, 100166390 and 100067613 were errors of the checker, and passed after its correction. Seeds 100176607 and 100217813 showed that the proof did not read back
late table pages, and 100022680 that a sole member's index frame was never repaired. Both bugs are fixed, but those three seeds were not replayed, because
the fixes change every trace. No large run of new seeds has followed the corrections of 0.3.1.

1,300,000 seeds at 9146f83 had four violations, and 1,000,000 at 23510e7 had three. All seven have a fix and a test now.
After those, 166,800 seeds had none, 100,800 of them at 07cabc6. A million without one has not been run.

## Wrong guesses

- The first seed looked like a defect in the restoration marks. The trace showed a commit LSN that stood still for 7 s instead.
- The profile of a run is flat. The allocator had 12% of it, but mimalloc saved only 3 to 4%.
