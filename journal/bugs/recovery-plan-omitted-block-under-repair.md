# A recovery plan omitted a block whose repair was being written

**Found by** a model fixer, by reading, and confirmed in the simulator. The only reachable member could read nothing, and a guest's read made it repair block 0 from
a learner again and again. The plan named every block but that one.

**Cause.** The store reads a repaired block from memory until its write completes. An inspection started no repairs, but guests, rebuilds and the scrub did.

**Fix.** An inspection cancels the pending repairs, waits for their writes, and lets no repair start until it ends or pauses. The controller ends a plan as soon as
the volume needs no recovery.

**Cost.** A guest's read of a damaged block waits for the inspection. The volume usually serves no I/O then.

**Failed attempts.** Plans that started just after a repair, also on a slow disk, did not show the bug. Its window is one disk write, so the test stalls that write.

**Tests.** The scenario `name_unreadable_block_under_repair_in_recovery_plan`. The fault test `name_every_block_of_an_unreadable_disk_in_the_recovery_plan` no longer
retries its plan or tolerates a missing block.
