# Unforced revocations took the last replicas of a volume, or the quorum

**Found by** a model tester, on real processes, with two concurrent revocations of servers.

**Cause.** Both were checked before either was committed, and a revoked server counted as in sync until its connection closed. A controller was not checked at all.

**Fix.** The leader checks and commits one revocation at a time, counts no revoked server, and asks the other unrevoked voters whether they run.

**Cost.** One more Raft entry for each request.

**Tests.** `count_no_replica_of_revoked_server_that_is_still_online` and `refuse_unforced_revocation_that_takes_the_quorum`.
