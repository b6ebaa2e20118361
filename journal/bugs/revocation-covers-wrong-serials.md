# A revocation covered too many or too few serials

**Found by** model testers, by reading.

- The leader raised a revocation above every serial that it had seen, at each attempt. A retry after a lost response therefore revoked credentials
  that were issued and used after the first attempt. The client now gets the effective serial from a dry run, and then sends that fixed value.
- Credentials from a clock that was ahead, which no leader had seen, stayed valid. The command now also reads the authority's serial log, by default
  that of `authority.pem` in the working directory if the client trusts it. Without that log no fix exists: such a certificate is identical to one
  that is issued after the revocation, which must work.

**Failed attempt.** The command was made to fail without the log. Ordinary revocations then failed too, such as that in `revoke_credentials_of_leader`: the authority of
`tervol local` has no log, and one in a read-only directory never gets one. A log that exists proves nothing either, because the next issuance recreates a lost one.
[Generations](../revocation-generations.md) have since removed the dependence on the log.

**Cost.** One more request per revocation.

**Tests.** `keep_later_credentials_after_retried_revocation` in `raft_cluster`, and `revoke_unused_credentials_from_a_fast_clock`.
