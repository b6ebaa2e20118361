# A purge made servers ignore other volumes' configs

**Found by** a model tester.

**Symptom.** After the purge of a clone's source, forced detaches, grant removals and deletions timed out on a healthy cluster.

**Cause.** The deletion carried the command's last revision, and preceded the clones' new configs. A server ignored every config up to the revision of its last
removal, so it differed from the controllers until the next full list.

**Fix.** That bound applies only to a volume without a running replica, which is what it protects from being created again. A command's deletions are also sent
after its configs.

**Rejected.** The order of sending alone, because messages can be reordered or lost.

**Tests.** `apply_config_that_another_deletion_has_overtaken`.
