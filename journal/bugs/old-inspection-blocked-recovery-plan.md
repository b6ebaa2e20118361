# After a controller recovery, a server answered no inspection

**Found by** a model tester. `volume recover` failed with "is online but does not report" on a server that had been inspected under the lost
controllers.

**Cause.** A replica keeps its inspection until one with a greater ID arrives, and the IDs come from the Raft log, which starts again.

**Fix.** A replica drops its inspection when it is sealed for an inventory.

**Cost.** None.

**Test.** `plan_recovery_after_inspection_by_lost_controllers`.
