# Trims of 512 bytes used up the reserve of a full disk

**Found by** a model tester, who trimmed one sector of each of 100,000 unwritten blocks on a full disk.

**Symptom.** The reserve was used up, and further trims and a read got no reply.

**Cause.** A partial trim becomes a write of the whole block, and trims are admitted on a full disk. Without free space no checkpoint completes, and the WAL stops.

**Fix.** A partial trim of bytes that are already zero becomes an empty record. Any other replaces a block of data, and so needs lasting space only in a volume with
snapshots or an image. While a member is full, such a volume gets 1,024 of them, and the rest are admitted like writes.

**Cost.** Beyond that number, a partial trim can fail with ENOSPC.

**Tests.** The simulator scenarios `keep_reserve_despite_partial_trims` and `limit_partial_trims_under_snapshot`.
