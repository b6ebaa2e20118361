# A forced recovery lost more than its plan stated

**Found by** a model tester, on release 0.1.0.

| Symptom | Cause | Fix | Test in the controller's `forced_recovery.rs` |
|---|---|---|---|
| A plan was executed after a lost server had returned and left again. It zeroed a block that had been repaired and rewritten | The confirmation checked only who was online then | A return, or a volume that serves again, outdates the plan for good | `refuse_plan_after_temporary_return_of_server` |
| An import's snapshot got the stream's `content_id` and the base's content | The survivor executed the pending creation | A recovery cancels the import, and a pending creation or rollback | `cancel_import_and_its_pending_snapshot`, `cancel_pending_rollback` |
| A backup that had been down for 30 s "was in sync" | No eviction is possible without a controller quorum | The plan says so only if this leader has heard that backup and another member at the same time | `state_unknown_loss_after_outage_of_controllers` |
| The loss began "shortly before" an eviction, but the disk was an older copy | The time came from the eviction's event alone | No time is stated for an old or suspect disk, and otherwise only as the latest one | `state_no_time_for_disk_restored_after_eviction` |

Another model tester found two mistakes in the first fix. A survivor that had already logged the rollback executed it, so the plan now states a
pending rollback (`refuse_plan_that_omits_pending_rollback`). And a volume stayed incomplete although its cancelled import had written nothing; it
is now complete unless the import has attached it (`complete_volume_whose_import_has_not_attached`).

Records carry no wall-clock time, so a plan cannot state when the first lost write happened.

**Cost.** After a change of the controller leader, a plan states an unknown loss even for a replica that lacks nothing.
