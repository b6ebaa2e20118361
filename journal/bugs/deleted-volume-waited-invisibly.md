# A deleted volume waited for an absent server, and no command showed it

**Found by** a model tester, on release 0.3.0.

**How it showed.** After a power loss, a server with only a deleted volume stayed down. At the next clean shutdown, healthy volumes on its peers needed the operator.

**Cause.** The deleted volume's election never ended, so its members stayed unconfirmed. That denies a shard its stop record, and a server its WAL proof. `recovery resume` hid deleted volumes.

**Fix.** The plan lists and resumes a deleted volume that has a quorum.

**Still open.** Until then, one unconfirmed replica denies the proofs to its whole shard or server. Proofs for each replica need a new stored layout, and no server reads the cluster version yet.

**Cost.** None.

**Tests.** `list_deleted_volume_that_waits_for_an_absent_server`. `resume_after_clean_stop_beside_waiting_volume` is an expected failure.
