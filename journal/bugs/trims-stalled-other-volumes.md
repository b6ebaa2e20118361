# Discarding one volume stalled the writes of the others

**Found by** a model tester, with 64 trims of 2 GiB.

**Symptom.** A write of 4 KiB to another volume of the shard took up to 5.6 s.

**Cause.** A trim adds a change to each of its regions. That exceeded the limits of the block maps, which stopped the whole WAL until the merge and the index rewrite had caught up.

**Fix.** The limits hold back the queues of the replicas that use more than a third of them. The WAL stops only if the limit would be exceeded even if no replica had more than that.
Charging a trim per region would not suffice, because the maps grow only when the trim is applied.

**Cost.** While one replica waits, the others can add up to two thirds of the limit (calculated).

**Test.** `delay_only_the_replica_whose_trims_exceed_the_map_limits`.
