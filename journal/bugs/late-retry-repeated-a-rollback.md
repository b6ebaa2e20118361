# A late retry repeated a rollback

**Found by** a model tester.

**Symptom.** A purging rollback was retried with its token after 66 other snapshot operations. It ran again, and discarded a guest's write.

**Cause.** A volume remembered 64 tokens, and took a forgotten one for new.

**Fix.** From cluster version 7, a volume also remembers its last 256 rollbacks, and the revision of the last one that it has forgotten. A request can state the
revision that its client has read before the first attempt, and is refused if its token may have been forgotten since. The same parameter keeps a deletion from
a later snapshot, and a group from a later volume. The command line always sends it. A model tester found that the first version missed a later snapshot whose
creation was still pending.

**Rejected.** Refusing every unknown token without `revision` once a rollback is forgotten. A model tester showed that this stops existing clients for good
after 257 rollbacks, which a build farm reaches.

**Cost.** Up to 256 entries per volume. Without `revision`, a retry after 256 later rollbacks still ran again, until [expired tokens were refused](expired-token-ran-again.md).

**Tests.** `repeat_no_rollback_after_many_other_operations`, `refuse_a_rollback_that_may_have_been_forgotten`, `refuse_a_retry_for_a_later_snapshot_or_volume`,
`refuse_a_retry_for_a_later_snapshot_that_is_pending_or_waiting`.
