# After a controller recovery, a replaced replica returned as `diverged`

**Found by** a model tester on 6051b7c. Long after a recovery, a server started without its disk, its replica was replaced, and the disk returned. The replica was listed as `diverged`, outlasted the
volume's purge and blocked a drain.

**Cause.** The returning disk reports its inventory again, and every replica that no config named counted as unclaimed.

**Fix.** A replica whose removal the recovered controllers have recorded is not unclaimed, so its server deletes it.

**Cost.** None.

**Test.** The simulator's `delete_replaced_replica_of_returning_disk`.
