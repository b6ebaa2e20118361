# A new copy of a dispute's minority served the wrong block

**Found by** a model tester, on real processes. A [dispute](disputed-block-was-served.md) was decided against the primary. One backup was down while the other's disk
was replaced, so the replacement was copied from the primary alone, and then returned the wrong block.

**Cause.** A decided dispute excluded its minority only, and the replacement was in neither list. Each comparison also voted anew, so the loss of one majority replica
turned a decision into a tie. The new test showed a third cause: the controller removed the last majority replica once it had been replaced.

**Fix.** Only the majority serves the region. A replica joins it when a comparison shows that it equals one of its replicas. A decision stands while those
agree and have no lower stamps than the others. A former member of the majority is kept while no member belongs to it.

**Cost.** An intact replacement refuses the region until the next comparison with the majority, which runs every 2 s while one of its replicas is a member.

A dispute could still [end while such a copy was a learner](dispute-ended-before-learner-was-compared.md).

**Tests.** The simulator's `refuse_region_on_copy_of_minority` and `add_intact_replica_to_majority`.
