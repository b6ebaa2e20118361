# A new cluster started at version 5

**Found by** one failure of `commit_revision_after_each_change_of_the_voters` on a loaded machine. Release 0.3.1 has the same code.

**How it showed.** The test's cluster committed no `AdvanceRevision`, which needs cluster version 7. Since nodes open only finalized data, its controllers would also have refused their next start.

**Cause.** `build_first_batch` finalized a cluster only if the log had no batch at all. A leader writes that batch once a quorum has acknowledged it, but Raft accepts writes from the election on. A controller that joined in between got its barrier, an empty batch, into the log first.

**Fix.** A cluster is new until its log has `InitializeCluster`, which shares its batch with the finalization.

**Rejected.** Refusing barriers until the core leads, or ignoring empty batches: each covers only this writer.

**Wrong guess.** The offline conversion had changed `build_first_batch`, but not this condition.

**Test.** `start_at_newest_version_after_a_barrier_before_the_first_batch`.
