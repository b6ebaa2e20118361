# A controller recovery failed the reader of a surviving snapshot

**Found by** a model tester.

**Symptom.** The kept directory was older than the snapshot. Its open reader got `EIO` until it reconnected.

**Cause.** The controller lists a volume's snapshots before it has read them from the replicas, and the reader took the missing entry for a deletion.

**Fix.** While `Synchronize` is pending, the reader ignores a listing that lacks its snapshot, and requests another. Such a listing confirms no read.

**Cost.** The reader of a snapshot that is really gone fails only after the synchronization.

**Test.** `ignore_missing_snapshot_until_synchronization_ends`.
