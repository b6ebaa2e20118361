# A gateway that was revoked under 0.3.0 failed every revocation of an NBD client

**Found by** a model tester, as a regression at the finalization. The gateway had read a snapshot, and the command waited for its confirmation.

**Cause.** From cluster version 7, a revocation removes the gateway from all readers, so the command waits for each remaining one. Earlier revocations had removed none.

**Fix.** The finalization removes the readers whose credentials are all revoked.

**Rejected.** Skipping revoked readers again would miss [one with a replacement](revocation-skipped-reader-with-replacement.md).

**Cost.** Such a gateway must reach the leader with its new credentials before it reads a snapshot.

**Test.** `remove_revoked_reader_at_finalization`.
