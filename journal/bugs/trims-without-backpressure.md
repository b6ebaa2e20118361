# Trims on a full disk had no bound on memory

**Found by** a model tester, who repeatedly discarded a volume of 60,000 regions on disks below their reserve.

**Symptom.** With release 0.1.0, the servers passed 1.2 GiB within 22 s, with a `memory_limit` of 1 GiB. One later run on a busy machine did not show it.

**Cause.** While the disk counted as full, the limits on the block maps started no index rewrite and delayed no record, so that trims could always free space.

**Fix.** The limits always hold. They are doubled while less than half of the reserve's margin is free, because a rewrite may then lack space.

**Cost.** On a disk without any free space, trims wait once they reach the doubled limit. Deleting a volume still works.

**Test.** `bound_the_block_map_under_repeated_trims_on_a_full_disk` in `tervol-storage`. Its first version passed without the fix, because its tiny index
log was rewritten at every checkpoint anyway.
