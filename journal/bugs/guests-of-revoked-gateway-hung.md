# The guests of a revoked gateway hung instead of getting EIO

**Found by** a model tester, on real processes, in half of the runs.

**Cause.** One Raft entry fences and revokes. The leader closed the connection before it had sent the fence, and every node refused the next handshake.

**Fix.** The leader keeps sending to a revoked gateway for 2 s, and drops what it receives.

**Rejected.** Failing the guests when a handshake is refused: the TLS alert is the same while a replacement is on its way, and then the volumes must stay.

**Second fix.** A gateway without a connection to the leader still waited for new credentials. A controller now refuses its handshake with another alert, `AccessDenied`, if at a revocation the gateway has held and read no volume.
That stays true for the revoked credentials, so a follower's state suffices. The gateway then fails all its clients, if the alert has followed the controller's authentication and its own credentials have not changed.
Completing the handshake to send the configs was rejected, because it would let a leaked key open connections for ever.

**Cost.** The connection closes up to 3 s later. Each revocation scans the volumes once on each controller. Such a gateway logs `AccessDenied` instead of `CertificateRevoked`.

**Tests.** `send_to_revoked_gateway_before_closing_but_receive_nothing`, `fail_guest_of_gateway_that_was_revoked_while_cut_off` and `keep_guest_of_refused_gateway_whose_replacement_is_not_installed`.
