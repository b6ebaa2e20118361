# `volume resolve` changed a snapshot under its `content_id`

**Found by** a model tester. A backup had copied a wrong block before the region was held. The resolution corrected the snapshot, but later
incremental backups inherited the wrong block.

**Cause.** Nothing changed a snapshot's record when a divergent region became readable again.

**Fix.** Publishing a volume renews every `content_id` when a resolution starts or a divergent range is released, whichever command does that. Below
cluster version 7, the leader refuses to resolve a volume with snapshots.

**Rejected.** Renewing when the hold starts: every backup during the hold would be full, and would fail on the held region.

**Cost.** The next backup is full, and a chain of streams starts again. An upgraded cluster must be finalized before such a resolution.

**Test.** `renew_content_id_of_snapshot_at_resolution`.
