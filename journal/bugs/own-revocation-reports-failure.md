# An admin's revocation of its own credentials reported a failure

**Found by** a model tester, in 150 of 150 runs. The revocation took effect, and the command failed with `CertificateRevoked`.

**Cause.** The [wait for acknowledgments](revocation-not-acknowledged.md) added a `read_state` after the commit, which refuses a revoked client.

**Fix.** The request reads the applied state directly. Its own commit has just confirmed the leadership.

**Cost.** None.

**Test.** `confirm_revocation_of_own_credentials`.
