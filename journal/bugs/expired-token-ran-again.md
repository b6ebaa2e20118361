# A request ran again once its token had left the history

**Found by** model testers, for rollbacks and volume updates. It was a known issue.

**How it showed.** `protect off` was retried with its `idempotency_token` after 64 other changes of the volume, and ended a later protection. The same held after 8,192 changes of
the cluster, 1,024 deletions or 256 rollbacks, and after a controller recovery, where even a rollback with `revision` ran again.

**Cause.** Each history dropped its oldest token, and an unknown token counted as new.

**Wrong guess.** Two earlier entries say that no bounded state can tell a forgotten token from a new one. That is true, but it need not: it must only never take a forgotten one for new.

**Fix.** From cluster version 7, a token that leaves a history goes into sets with the last 1,048,576 keys, and from there into a Bloom filter of 16 MiB. The leader refuses a request whose
token is in either. A recovery imports both from its directory, with all tokens of the histories, and refuses a rollback with an earlier `revision`.

**Failed attempt.** A model tester found four faults in the first version. It scanned one list under the leader's lock at each proposal, so with 970,000 keys, 700 concurrent changes took 22 s instead of 3 s.
A recovery did not import the creation token of a volume that it then discarded. An unforced grant removal commits its own commands, and skipped the check. And the refusal said that the request *was* executed,
although a recovery also expires the tokens of the pending requests that it drops.

**Rejected.** An unbounded set: 10,000 volumes with hourly snapshots would add 1.6 GB a year. A time limit: a later retry would still run. A `revision` on every route: existing clients
would stay unprotected.

**Cost.** Up to 29 MB of stored state. The filter's false positives refuse new tokens, and their rate grows with the cluster's history: by the usual formula, 5 in 1,000 after
12 million keys. No bounded state avoids that without a false negative. A client that retries only briefly sends `tervol-recent-token`, which skips the filter; the command line and the CSI driver do.
`accept_every_new_token_after_many_have_expired` is an expected failure.

**Failed attempt at the false positives.** A build without the bound on the exact sets refused none of 1,000 new tokens at any size. But every snapshot has all keys: 54 MB at 6 million, 216 MB at 24 million,
and 783 MB at 87 million, which is one year of the load above. The encoding then took 3.2 s, and each check 2.5 ms under the leader's lock. A follower accepts no snapshot above 1 GiB, so a few months later no controller
could be replaced. That is worse than a refusal which a header avoids, so it was reverted.

**Limit.** Tokens that were dropped before the finalization are unknown. [Another rule](retry-ran-again-after-controller-recovery.md) covers those that a controller recovery has lost.

**Tests.** `execute_no_update_again_after_many_others`, `execute_no_rollback_again_after_many_others`, `create_no_volume_again_after_many_deletions`, `suppress_retry_within_8192_tokens_and_refuse_it_later`,
`refuse_keys_that_have_left_the_exact_list_also_after_recovery`, `refuse_grant_removal_whose_token_has_expired`, `create_no_volume_of_the_directory_again_after_its_discard`, `execute_no_request_of_the_directory_again`, `refuse_rollback_with_revision_from_before_the_recovery`.
