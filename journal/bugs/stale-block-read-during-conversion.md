# A stale block was read, and could replace the right copies, during the checksum conversion

**Found by** two model testers, who put the previous version of a block that ends in its own CRC32C into a stopped server's file before an upgrade.

**Symptom.** The volume was `healthy`, and a read returned the previous version. A write of 512 bytes merged with it, and overwrote both right copies. Two drains did the same: each new
member copied the primary, and the comparison before the retirement passed. `volume verify` then reported identical replicas. The manual had called the wrong read a limit.

**Cause.** An unconverted version has only its CRC32C, and the conversion computes the full checksum from whatever the disk returns. Only the comparison at the end of the conversion, up to two
days later, looked at the other members' data.

**Fix.** Until that comparison, each read of such a version asks the other members for theirs (`cross_checks.rs`). It needs one confirmation and no contradiction, and a contradiction starts the
comparison that holds the region. One place covers guest reads, partial writes and snapshot reads. The requests are repair requests, because release 0.3.0 answers those too, and their replies
carry stamps, so a concurrent write is no contradiction. A retirement now compares all data by full checksums while barriers cover CRC32Cs.

**Rejected.**

| Option | Reason |
|---|---|
| Check only blocks whose CRC32C is the residue 0x48674BC7 | An ext4 superblock is a quarter of its block, so that block has a constant CRC32C, but another one |
| Check only versions that the reader has not converted | The reader may have converted the wrong data already |
| Compare a region through the log before its first read | A read of 4 KiB would wait for 3 MiB of background reads |

**Mistake.** The simulator's checker took every repair request for damage, and reported five of 100 migrated seeds. It now ignores the requests of a conversion.

A model tester then showed that a snapshot read skipped the check if its region became held while it was on the disk: only guest reads looked for a hold again. The check itself now refuses held blocks.
A model's review also found the simulator too lenient, because any wrong block ended a run once a write had been misdirected. It now records the blocks that the write has hit, and excuses only those.

**Cost.** During the conversion, a read of old data takes a round trip to both other members and a read on each, and is not hedged. It waits while no other member responds, which also applies to
snapshots on a sole member. A move of an unconverted volume reads all four members once more.

**Second fix**, by a model fixer. A rebuild compared its learner only with the primary. If it copied a wrong primary, and the last right member was then lost or silent at any time during the conversion,
the two wrong copies confirmed each other. A set of two now compares all its data before a promotion, and the controllers must have stored the resulting holds. The comparison runs beside the copy,
so a rebuild or catch-up during the conversion reads both members once more. A model tester measured that beside a backup with
delays of 0.1 s: a catch-up took 12 s instead of 1.4 s. With 1.5 s it had not ended after 75 s, and the guest's writes waited for that disk meanwhile. A returning member is not exempt, because the
primary cannot tell which unconverted blocks an earlier session has copied to it.

Copying from the backup instead would make the proof such a comparison for free. It was rejected without being built: a failed proof, an inherited image and a lane's timeout each change the source.

**Third fix**, by a model fixer. If both other members were lost or silent before that comparison ended, the rebuild copied the sole member, and the copy confirmed its stale block. Such a primary now
promotes only a former member, which has its own copy of the old blocks. A new replica still copies it, so the data is on two disks, and the leader then ends that session to free its slot.
If no former member returns, a forced recovery accepts the blocks, and its plan says so. A primary that has finished the comparison in its epoch promotes as before.

The cost is availability: during a conversion, a volume that loses two servers for good needs the operator, and its guest must restart. Holding all regions instead was rejected, because reads would then fail
during an outage of two servers, where they now wait. In one of 800 migrated seeds, a volume lost the second replica that it had got after a forced recovery, and so needed another one. The simulator's operator now confirms
that, if no former member remains.

**Fourth fix**, by a model fixer. A former member that was evicted before the upgrade copied the old blocks that it had missed, and then confirmed them. A second model tester showed the same on real processes for a former
member that was rolled back, or had damage in that block. Now no member of a set of one or two gives a former member an old version, by a base lane or a repair, until the primary has compared that set. So a former member's old
versions are its own, whichever sessions it has had, and nothing has to be stored. Beside two members its copy waits for their comparison. A sole member ends the session and reports that learner. The leader then treats it as unusable
until its server reconnects, and waits for another former member or a forced recovery. It also no longer removes such a former member to place a fifth learner.

The first version restricted only the members. In the scenario with a damaged block, the former member was then repaired by the new replica that had copied the sole member, so that one is restricted too.
Migrated seed 323 then showed a session that waited for a repair which only the primary could end, although another former member had restored the block. Such a session now ends, and the next one passes.
In seeds 451, 632 and 1501, the only remaining former member lacked old blocks, so the simulator's operator forces a recovery then too.

| Rejected without being built | Reason |
|---|---|
| Refuse a former member by its watermarks | An earlier session raises them. After a crash at the upgrade, both backups can lack an unsaved write, so the volume would wait with all its servers online |
| Require `is_disk_current` | It covers only the rollback, and the migration clears it for every learner |
| Store a mark on each copied version | It changes the table format |

The cost is availability again. A sole member whose returning former member lacks one old block needs the other one, or the operator. Until then, the blocks that it has missed have a second copy only if a spare server exists.
In the phase `Comparing`, a primary that has restarted takes all versions before its restart for old ones. A former member's catch-up in a conversion is sent by the primary alone.

**Remained after these fixes.** That bound in `Comparing` refuses a former member that lacks only new versions. The fixer had expected that to be rare, but the simulator's first excuse had hidden it in two of 100 migrated seeds.
The exact LSN must be stored, which changes the replica's header or state, and was not built. Refusing nothing there would bring back the wrong read.

A repair between two members also copies an unconfirmed version. The same fixer showed that in the simulator, with a block that is stale on one member and damaged on the other while the third is absent.
No fix was built. The source cannot refuse, because a cross-check uses the same request. If the damaged member refused, one damaged old block beside an absent server would be unreadable until that server returns, with no command to accept it.
A fix needs a stored mark on the repaired version.

**Final fix.** A converted volume [serves and repairs nothing](../offline-conversion.md) until its members are compared. That replaced the cross-checks and the bounds on stamps.

**Tests.** The simulator's scenarios in `conversion.rs`, and its migrated seeds. In the controller, `remove_no_former_member_of_unconfirmed_sole_member_for_another_learner`.
