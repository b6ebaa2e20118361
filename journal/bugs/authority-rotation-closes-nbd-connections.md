# Dropping the old authority failed the I/O of NBD clients over TLS

**Found by** a model tester. A client that had connected before a rotation of the authority got an I/O error at its last step.

**Cause.** The gateway closed every connection whose authority was no longer trusted. Nodes redial with their new certificates, but an NBD client
cannot change its certificate without failing its requests.

**Fix.** An established NBD connection ends only when its certificate expires or is revoked. New handshakes are refused as before. A leaked authority
could sign a serial that no revocation covers, so a connection is still closed if its certificate is dated after the gateway's new one.

**Cost.** After a leak of the authority, the operator must also revoke the NBD clients' names to close their connections.

**Tests.** `keep_nbd_connection_over_tls_across_rotation_of_authority` and `close_revoked_nbd_connection_of_dropped_authority`.

**Second fix.** Another model tester lost a connection whose name had once been revoked. The check compared whole serials, whose high bits are the generation, so generation 1 always followed the gateway's generation 0.
It now compares the dates, and separately requires a generation that a revocation has begun, because the next revocation would miss a later one. `keep_peer_of_dropped_authority_only_in_generation_that_has_begun` shows both.
