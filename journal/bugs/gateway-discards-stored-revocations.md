# A gateway read from a server whose revocation it had stored

**Found by** a model tester, on real processes. It restored the controllers from before a server's revocation and restarted a gateway, which then read a
snapshot from that server.

**Cause.** The fix of [another bug](stored-revocations-stall-new-cluster.md) replaced a gateway's stored entries of servers with the leader's list, even in the same cluster.

**Fix.** That fix is reverted.

**Cost.** The other bug is open again. It affects only a new cluster that reuses revoked credentials.

**Test.** `keep_stored_server_revocation_that_the_leader_lacks`.
