# After a controller recovery, a returning disk made its server refuse the controllers

**Found by** a model tester on 6051b7c. A cluster had once been recovered, and had a newer volume. A server whose disk was then rolled back, or was absent for one start,
refused the controllers across restarts, and no volume could be created.

**Cause.** Such a server reports its inventory again, which sealed all its replicas in the recovery's generation. But the epochs of a newer volume start at 1, so its replica
then had an epoch that the controllers lacked.

**Fix.** An inventory seals only the replicas that precede the recovery. A start removes the wrong seal, which is the only one in the generation before that of its replica's ID.

**Cost.** None.

**Tests.** The simulator's `accept_returning_disks_with_volume_from_after_the_recovery`, and `remove_only_seal_that_precedes_the_replica`.
