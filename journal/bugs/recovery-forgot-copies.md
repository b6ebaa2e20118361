# After a controller recovery, a copy and its source outvoted an intact replica

**Found by** a model that read the code. A core test confirmed it: a recovered member that two others contradicted was overwritten.

**Cause.** The controllers [keep such a replica](copy-outvoted-intact-replica.md) if their records of promotions show that the majority may have one source.
A recovery loses those records, so all members looked independent.

**Fix.** A former member whose ID precedes the last recovery is always kept in such a dispute.

**Cost.** If that replica is the wrong one, it keeps its space until the operator drains its server or replaces its disk.

**Test.** `recopy_no_recovered_member_that_two_others_contradict`.
