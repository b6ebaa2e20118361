# A controller recovery listed the last copy of acknowledged data as `obsolete`

**Found by** a model tester. `recovery discard --obsolete` deleted the replicas that a forced recovery had retained, and the only right copy of a held
region.

**Cause.** Any replica whose position did not exceed the volume's was obsolete, and every position of an earlier epoch is lower.

**Fix.** `obsolete` needs a proof: the log ends in the volume's last epoch, or the latest config of the same generation names the replica nowhere. No
replica is obsolete while its volume has a divergent region, or retains replicas for the operator.

**Rejected.** The epoch history as the proof: a forced recovery from an incomplete or damaged replica continues the same log, but lacks its blocks.

**Cost.** An evicted former primary, and a replaced replica of a volume without a known config, are `diverged`, and are discarded by ID.

**Test.** `call_only_prefix_of_undisputed_log_obsolete`, `list_replaced_replica_as_obsolete_after_leader_change`.
