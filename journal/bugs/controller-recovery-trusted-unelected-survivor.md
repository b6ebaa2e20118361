# A controller recovery took an incomplete survivor for a complete replica

**Found by** a model tester. The controllers were lost between a forced recovery and its election. Alone, the half-rebuilt survivor kept and copied
its damaged snapshot. Beside returning replicas it became a member without a proof, and as the primary it served zeros.

**Cause.** The survivor stored itself as complete when it got the config, but logged the damage only as a primary. Its inventory showed a vote and the
position of the complete replicas, and the new config dropped the forced recovery.

**Fix.** The survivor votes on the strength of its config, and stores itself as complete only once the records that discard the damage are durable.
Until then its inventory shows it as incomplete. A controller recovery continues the forced recovery if the survivor is the sole member and has logged
nothing since. `build_config` now names every field of a config, so a new one must be restored or dropped on purpose.

**Rejected.** Requesting the checkpoint together with the records: a manifest can become durable before the WAL batch. Restoring the recovery beside
several members: guests would write while each new primary repeats its trims.

**Cost.** If the survivor restarts too, and no directory has the config, the operator repeats the forced recovery.

**Test.** `delete_damaged_snapshot_after_controller_recovery`, `admit_no_incomplete_survivor_beside_complete_replicas`.
