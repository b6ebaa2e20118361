# Partial trims failed on full disks (open for shared blocks)

**Found by** a model, who compared [the limit on partial trims](partial-trims-fill-reserve.md) with the guarantee that trims work on full disks.

**Cause.** Every partial trim counted toward the limits, because a primary cannot know which blocks a backup shares. But each member knows that for itself.

**Fix.** A member counts a partial trim, and reports its server's limit, only if its replica has a snapshot, a clone or a source, or if its disk is too full for a merge. On a full disk, an overwrite
also queues the merge of its table page, which frees the old slot. Otherwise one trim in each of many regions would leave too few dead blocks per page for a merge, and take the reserve.

**Regression.** That merge first counted as 256 reclaimable blocks, so a full server reported free space and other volumes' writes took half of its reserve. A model tester found that on real processes.
It now counts as none, which `stay_full_while_overwrites_wait_for_their_merges` checks.

**Remains.** A trimmed range reads as zeros, and a snapshot keeps the old block, so each such trim adds information that a full disk must store somewhere. A mask of zeroed sectors would need a new table format, and
only reduce that from 4 KiB to tens of bytes. So any finite reserve ends in an error, a wait or a wrong read, and the error is the least harmful. Such a volume also counts the blocks that it has already overwritten:
the acknowledgment has one flag per replica, and a backup would have to read its table for each trim.

**Cost.** On a full disk, each partial trim can cause the write of a table page, as any other trim does.

**Tests.** The scenario `trim_parts_of_unshared_blocks_on_full_disks`. `trim_parts_of_blocks_of_snapshot_on_full_disks` is an expected failure.
