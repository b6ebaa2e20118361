# Only the first handover of an epoch waited for a lagging backup

**Found by** a model's review, and reproduced in the simulator.

**Symptom.** The controller had given up one handover. The next one, at any later time, elected a backup that had released records which the other one lacked, and that one was evicted.

**Cause.** [One attempt of a handover waits](handover-evicted-new-member.md) for such a backup. The primary remembered that attempt until its epoch ended.

**Fix.** It forgets the attempt once no backup lacks those records.

**Rejected.** Forgetting it after some time: the controller's backoff grows to 32 s, so every attempt could wait again beside a backup that stays behind.

**Cost.** None known.

**Test.** The scenario `wait_for_backup_again_after_abandoned_handover`.
