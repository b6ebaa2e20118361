# A forced recovery changed the content of a snapshot

**Found by** a model tester. A primary crashed before it had replicated a write and a snapshot, and its successor took the snapshot first. After a
forced recovery from the first primary, the snapshot had that write, and every later incremental backup lacked it.

**Cause.** Each primary repeats a pending creation under the same snapshot ID, and the registry matched the survivor's snapshots by that ID alone.

**Fix.** An inspection reports the snapshots that the replica has not committed. If a later epoch may have had a primary, the plan lists the
registered ones as damaged, and the recovery deletes them. This needs no cluster version.

**Rejected.** Comparing LSNs: the successor's first record takes the LSN of the write, so they coincide in the simplest case. Only renewing
`content_id`: open readers and clones identify a snapshot by its ID, and would mix both contents.

**Cost.** A survivor that failed between the record of a snapshot and its commit loses that snapshot, even if its content was right. The plan says so.
A server of release 0.3.0 reports no such snapshots.

**Test.** `delete_snapshot_that_successor_has_taken_again`.
