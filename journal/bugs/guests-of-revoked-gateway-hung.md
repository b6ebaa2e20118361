# The guests of a revoked gateway hung instead of getting EIO

**Found by** a model tester, on real processes, in half of the runs.

**Cause.** One Raft entry fences and revokes. The leader closed the connection before it had sent the fence, and every node refused the next handshake.

**Fix.** The leader keeps sending to a revoked gateway for 2 s, and drops what it receives.

**Rejected.** Failing the guests when a handshake is refused: the TLS alert is the same while a replacement is on its way, and then the volumes must stay.

**Cost.** The connection closes up to 3 s later. A gateway without a connection to the leader still waits for new credentials.

**Tests.** `send_to_revoked_gateway_before_closing_but_receive_nothing`.
