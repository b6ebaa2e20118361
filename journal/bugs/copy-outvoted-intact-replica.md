# A wrong primary and its copy overwrote the only intact replica

**Found by** a model tester, on real processes. A block on the primary was altered so that its CRC32C still passed. A third replica was rebuilt while the backup
was paused, down or damaged in that region. `volume verify` then outvoted the backup, whose catch-up copied the wrong block. A model fixer also noted that a
former member that differs from the primary is removed once three others are in sync, which a controller test confirmed.

**Causes.** Two members that agree counted as two sources, although one can be a copy of the other. Nothing recorded that a learner disputes the content.

**Fix.** A majority overwrites a former member only if no member was rebuilt after that replica's creation, or caught up before its own last return.
Otherwise the controller commits a `DisputedMismatch`. That learner is not copied again, and stays until its server is drained or removed, its disk is replaced, or it passes a proof.
A learner with lower stamps or a failing checksum needs no majority, and is repaired as before.

**Cost.** A replica whose wrong data has valid checksums now often needs an operator. Until then a volume without a spare server is degraded, and the
replicas of any other do not move.

**First attempt.** Counting every catch-up as a copy failed `keep_returning_backup_that_differs_from_wrong_primary`, where the catch-up itself exposes the wrong primary.

**Rejected, without being built.** Promoting no copy that a backup has not checked would leave a volume down for good after the loss of both backups. Letting the
minority keep its vote would let a wrong primary go on serving, which takes one fault fewer than a wrong majority.

**Remains.** The copy is still promoted, but [its block is refused](disputed-block-was-served.md) once the difference is known. A former member that is replaced before it returns is
never compared. A catch-up after the former member's last return counts as independent, although it
may have copied a recently written block. A scenario for that showed no overwrite, because the returning replica was promoted before any full comparison.

**Tests.** The scenario `keep_backup_that_an_unwitnessed_copy_outvotes`, and the controller's `keep_disputing_former_member_until_its_server_is_drained` and
`recopy_no_former_member_that_only_a_copy_and_its_source_contradict`.
