# `status` said "Safe" during a dispute, and the runbook's drain did not end it

**Found by** a model tester, on real processes. While reads of a [disputed](disputed-block-was-served.md) region failed, `status` said "Safe", and `volume verify` said that
the blocks were being repaired. On three servers, draining the wrong replica's server had no effect.

**Cause.** The verdict ignored disputes, and the health ignored decided ones. The message covered only checksum failures. A drained learner was removed only once three members were in sync.

**Fix.** A volume with an excluded member is degraded, and the verdict is AT RISK. The message points to the runbook. A disputing former member on a draining server is removed while two members are in sync.

**Cost.** The status has one more field, `disputed_volume_count`. Such a drain deletes the replica before a replacement exists.

**Tests.** The simulator's `report_disputed_volume_as_at_risk`, and the controller's `remove_drained_disputing_member_without_spare_server`.
