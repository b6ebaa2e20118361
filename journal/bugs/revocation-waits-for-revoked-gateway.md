# A revoked gateway made every revocation of an NBD client fail

**Found by** a model tester, on real processes. After the revocation of a gateway that had once read a snapshot, each revocation of an NBD client timed out.

**Cause.** The request waited for every recorded reader, but a revoked gateway cannot connect to the leader.

**Fix.** The request skips a reader if all its used credentials are revoked. The revocation of that gateway waits for its servers.

**Cost.** A reader with replacement credentials that no leader has seen is skipped too.

**Test.** `revoke_nbd_client_after_revocation_of_snapshot_reader`.
