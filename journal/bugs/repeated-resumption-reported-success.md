# A repeated `recovery resume --confirm` succeeded while its volume was unavailable

**Found by** a model tester, who interrupted the first command after it had forced a recovery.

**Cause.** A volume with a running primary and one member is in no plan, and the command waited only for the volumes of its plan.

**Fix.** It also waits for each unavailable volume with fewer than two in-sync replicas, even if the plan is empty.

**Failed attempt.** The first version stopped waiting once the second replica had joined. The tester's script still saw the volume unavailable then.

**Cost.** None.

**Test.** `await_unavailable_volume_with_one_replica_outside_the_plan`.
