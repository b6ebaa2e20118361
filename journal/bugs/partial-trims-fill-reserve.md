# Trims of 512 bytes used up the reserve of a full disk

**Found by** a model tester, who trimmed one sector of each of 100,000 unwritten blocks on a full disk.

**Symptom.** The reserve was used up, and further trims and a read got no reply.

**Cause.** A partial trim becomes a write of the whole block, and trims are admitted on a full disk. Without free space no checkpoint completes, and the WAL stops.

**Fix.** A partial trim of bytes that are already zero becomes an empty record. Any other may need a new block. While a member is full, each primary
admits 1,024 of those, and treats the rest like writes.

**Failed attempt.** The first fix counted only the trims of volumes with snapshots. Another model tester then used up the reserve through a clone, and through a
source whose cloned snapshot was deleted. A primary cannot know which blocks a backup shares, so all volumes now count.

**Cost.** Beyond that number, a partial trim can fail with ENOSPC, even where it would overwrite in place.

**Tests.** The simulator scenarios `keep_reserve_despite_partial_trims`, `limit_partial_trims_under_snapshot` and
`limit_partial_trims_of_blocks_shared_with_clone`.
