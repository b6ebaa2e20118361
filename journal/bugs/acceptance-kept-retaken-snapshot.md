# `recovery accept` kept a snapshot that a later primary had taken again

**Found by** a model fixer, from reading. It was a known issue.

**How it showed.** Without a directory, or with one from before the snapshot, the accepted replica's uncommitted snapshot stayed under its ID. An open reader or an earlier clone of the
successor's snapshot, which has the same ID, would have mixed both contents.

**Cause.** Only the directory's records showed which snapshots were uncommitted.

**Fix.** An inventory lists the snapshots after the replica's commit point. A sole accepted member deletes them, unless the directory proves them saved.

**Cost.** Such a snapshot is deleted even if no failover had happened. Its record and the replica's failure are then within one commit of each other. A server of release 0.3.0 lists none.

**Test.** `delete_uncommitted_snapshot_of_accepted_replica_without_directory`.
