# A recovery plan omitted most blocks of an unreadable disk

**Found by** a model tester, on real processes. The plan named 1.2 to 2.9 MiB of damage in a 64 MiB volume whose only member could read none of its data files.

**Cause.** Each damaged region that the inspection found started a repair from a learner. The inspection then read the single blocks from memory.

**Fix.** An inspection starts no repair.

**Cost.** A plan also names blocks that a learner could repair, unless a guest, a rebuild or the scrub has found them first.

**Later find.** A plan could still [omit a block under repair](recovery-plan-omitted-block-under-repair.md).

**Test.** The fault test `name_every_block_of_an_unreadable_disk_in_the_recovery_plan`.
