# `recovery accept` changed a snapshot under its `content_id`

**Found by** a model tester. The accepted replica had an uncommitted snapshot that its successor had taken again. The next incremental backup lacked
an acknowledged write.

**Cause.** The recovery copied the kept directory's snapshot records, and matched them to any chosen history by ID.

**Fix.** A snapshot keeps its `content_id` only in a confirmed volume whose latest config the directory has. An accepted sole member deletes the
directory's snapshots after its commit point if a later primary may have existed. A reported snapshot at another LSN is registered as a new one.

**Cost.** After a recovery from an old directory, the next backup is full. Without a directory, such a snapshot stayed as `recovered-ID` until
[a later fix](acceptance-kept-retaken-snapshot.md).

**Test.** `delete_snapshot_that_accepted_replica_has_not_committed`, `keep_content_id_only_from_directory_with_latest_config`.
