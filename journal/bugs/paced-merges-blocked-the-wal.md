# Rebuilds that were paced for a disk quota blocked the WAL

**Found by** a model tester, with `disk_bandwidth` or `disk_iops` and guests that used most of it.

**Symptom.** After a server's death, requests waited for up to 28 s, also on volumes without a replica there, and running replicas were evicted.

**Cause.** A round frees the WAL only when all its checkpoints have ended. A learner's checkpoint waits for the merges and the block writes that its base lane has started, and those got a tenth of the quota.

**Fix.** While a checkpoint waits for such work and its round is late, no bulk transfer is paced. Exempting only that replica would not suffice, because paced transfers hold the permits that it needs.

**Wrong guess.** The first test passed without the fix. Its only guest stalled, the store became idle after 0.1 s, and an idle store paces nothing.

**Cost.** In those moments, rebuilds compete with guests for the quota.

**Test.** `free_the_wal_although_the_merges_of_a_learner_are_paced`: the longest write took 3.7 s without the fix.
