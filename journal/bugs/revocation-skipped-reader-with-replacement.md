# The revocation of an NBD client skipped a gateway with replacement credentials

**Found by** a model, which recorded it as a cost of not waiting for revoked gateways.

**Cause.** A revoked gateway stayed a snapshot reader. With new credentials it could serve snapshots without reaching a leader, yet counted as gone.

**Fix.** From cluster version 7, the revocation of a gateway removes it from the readers, unless a replacement exists. The revocation of a client waits for every remaining reader.

**Cost.** A gateway that was revoked before the finalization delays such revocations until it is revoked again.

**Tests.** `fail_revocation_of_nbd_client_while_reader_has_replacement_credentials`.
