# A revocation succeeded while the gateway still read snapshots

**Found by** a model tester. With one server cut off from the controllers, `credentials revoke` succeeded, and the gateway read a snapshot 5 s later.

**Cause.** The request waited only for the primaries of attached volumes.

**Fix.** It also waits for all replicas of each volume whose config lists the gateway as a reader.

**Cost.** While one of those servers is down, the command fails after 10 s. The revocation is stored.

**Test.** `fail_revocation_while_a_replica_serves_snapshots`.
