# The partial trims of many volumes could use up the reserve of a full disk

**Found by** a model, by reading. A simulator scenario confirmed that no limit applied to their sum.

**Symptom.** Each volume could take 4 MiB of the reserve. By calculation, 64 volumes then take all 256 MiB that checkpoints need, and trims and reads stop.

**Cause.** The [limit](partial-trims-fill-reserve.md) was counted by each primary, and started again after a failover.

**Fix.** A full server also counts the blocks of the small writes that all its replicas append, in any role and shard. From 4,096 on, it reports that in its
acknowledgments, and the primaries treat further partial trims like writes. The trims in flight can exceed that number. The count starts again when the disk has space or the server restarts.

**Rejected.** A threshold on the free space would refuse every partial trim once the WAL's content has been written back, or another program has taken the reserve.

**Cost.** A volume's partial trim can fail with ENOSPC because of other volumes. The acknowledgment has a new field, in node protocol 3.

**Test.** `limit_partial_trims_of_all_volumes_together` in the simulator.
