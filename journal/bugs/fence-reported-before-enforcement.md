# A fence was reported before the servers enforced it

**Found by** two model testers. With the primary and the gateway partitioned from the controllers, `volume detach --force` and `volume attach --force`
succeeded, and the old guest's writes were acknowledged for 7 s more. A following `grant remove` succeeded too. So did the removal of a snapshot reader's
grant, while a partitioned replica kept serving it.

**Cause.** Only `grant remove` waited for a server, and only for the primaries of the volumes that were still attached.

**Fix.** These commands share one wait. It covers the volumes from which the gateway is already fenced, and all replicas of those whose snapshots it
has read. During an election, the confirmation of all replicas but one suffices, because the old primary needs a second one.

**Cost.** The commands take one more heartbeat. The controllers cannot tell a dead server from a partitioned one, so a command also fails after 10 s if
the servers that it waits for are dead. The change is stored all the same, and the error says so: the volume can then be deleted or recovered.

**Tests.** `fail_fence_that_no_primary_enforces` and `fail_grant_removal_while_a_replica_serves_snapshots`.
