# A revoked TLS client's writes took effect after the revocation had succeeded

**Found by** a model tester. With `--max-iops 10` and 200 writes in flight, a snapshot just after `credentials revoke` had 13 of the blocks, and one 10 s later had 116.

**Cause.** The gateway confirmed the revocation once it had stored the list, and the mutations of a closed connection continue.

**Fix.** Each TLS connection registers its certificate until its last mutation has finished, also after its close. The gateway confirms no list that revokes a registered certificate. It drops that client's unsent mutations,
but only while the stream is open, because the primary may still execute those of the previous one, and none that has replaced another client's write.

**First attempt.** Waiting alone was correct, but the command timed out, and the revoked client's writes continued for 20 s. The second kept every coalesced write, so another model tester got the same result with overlapping ones.

**Cost.** While such writes wait for an unavailable volume, their gateway confirms no revocation. Unfinished writes of a closed TLS connection keep its slot, and prevent a reload.

**Reloads.** With `reload_closes_tls`, the next process inherited such writes without their certificate, and did not wait for them. It now attributes all inherited writes of closed connections to any `nbd-client`, from before its
first message to the leader. Passing on the certificates was rejected, because release 0.3.0 passes on none.

**Regression.** The first version did that at every reload. A model tester showed that a dead local guest's write to an unavailable volume then blocked the revocation of an unrelated client. It now applies only if the reload
has closed a TLS connection, if such writes remain from an earlier reload, or if 0.3.0 reloads into a gateway with a TLS listener. In those cases, once any `nbd-client` has been revoked, the gateway also drops the unsent writes
of closed local connections, and confirms no revocation while the sent ones wait. None of these writes has been answered.

**Tests.** `execute_no_write_of_client_after_its_revocation`, `execute_no_inherited_write_of_client_after_its_revocation`, `keep_inherited_writes_of_local_client_at_revocation`,
`drop_only_unsent_writes_of_revoked_client`, `drop_coalesced_writes_of_revoked_client_unless_they_cover_another_client` and `acknowledge_revocation_only_after_last_request_of_revoked_peer`.
