# A group rollback covered only some volumes

**Found by** a model tester.

**Symptom.** The command reported that one volume's replicas had refused the hidden snapshot. The other volume was rolled back all the same.

**Cause.** Each member went from its hidden snapshot to its rollback on its own.

**Fix.** From cluster version 7, the rollback is a pending group until all hidden snapshots are saved. A refusal, a deletion, a forced recovery or 5 s without
an answer aborts all members. The simulator's checker now takes each member's own report for its hidden snapshot.

**Rejected.** The first version had no timeout, so one unavailable member kept all others from their clients.

**Cost.** After such a timeout, only the command starts the rollback again.

**Tests.** `roll_back_no_volume_if_one_refuses_its_hidden_snapshot`, `roll_back_no_volume_if_one_is_deleted_before_its_hidden_snapshot`,
`release_the_other_volumes_of_a_rollback_if_one_does_not_answer`.
