# A group rollback covered only some volumes

**Found by** a model tester.

**Symptom.** The command reported that one volume's replicas had refused the hidden snapshot. The other volume was rolled back all the same.

**Cause.** Each member went from its hidden snapshot to its rollback on its own.

**Fix.** From cluster version 7, the rollback is a pending group until all hidden snapshots are saved. A refusal, a deletion or a forced recovery before that
aborts all members. The simulator's checker now takes each member's own report for its hidden snapshot.

**Rejected.** The timeout of creations: a started rollback must finish without its command.

**Cost.** While one member is unavailable, the others admit no client.

**Tests.** `roll_back_no_volume_if_one_refuses_its_hidden_snapshot`, `roll_back_no_volume_if_one_is_deleted_before_its_hidden_snapshot`,
`finish_a_slow_group_rollback_without_its_request`.
