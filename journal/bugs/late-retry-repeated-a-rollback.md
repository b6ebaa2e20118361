# A late retry repeated a rollback

**Found by** a model tester.

**Symptom.** A purging rollback was retried with its token after 66 other snapshot operations. It ran again, and discarded a guest's write.

**Cause.** A volume remembered 64 tokens, and took a forgotten one for new.

**Fix.** From cluster version 7, a volume also remembers its last 256 rollbacks, and the revision of the last one that it has forgotten. A request can state the
revision that its client has read before the first attempt. A rollback with an unknown token is refused unless that revision proves it new, or none was ever
forgotten. The same parameter keeps a deletion from a later snapshot, and a group from a later volume. The command line always sends it.

**Rejected.** Requiring `revision` at once would break every client, although the state can decide nearly all requests without it.

**Cost.** Up to 256 entries per volume. A client that sends tokens without `revision` is refused after a volume's first 256 rollbacks.

**Tests.** `repeat_no_rollback_after_many_other_operations`, `refuse_a_rollback_that_may_have_been_forgotten`, `refuse_a_retry_for_a_later_snapshot_or_volume`.
