# A forced recovery lost snapshots that its plan had not named

**Found by** a model tester's check of random forced recoveries, twice. The survivor's rebuild had not started, and two snapshots were gone after the confirmation.

**Cause.** The plan listed the snapshots that the survivor's inspection called damaged, and an inspection covers only those that the replica has. For the others, the plan had one sentence,
"Those taken after the first lost write are lost with it", and `--json` had nothing. `recovery resume` checks that list, so it confirmed such a plan by itself.
The simulator had the same gap: it excused every snapshot after the survivor's last record.

**Fix.** The inspection reports the replica's snapshots. The plan adds each registered snapshot that is not among them with the same LSN to `damaged_snapshots`, so older clients print it too.
A snapshot that is registered after the plan outdates it. A server of 0.3.0 reports no list, so the plan then names each snapshot that it may lack: all if it is incomplete or a later primary has existed,
and otherwise those after its last record. No clone is lost: it has its own replicas, and a pending one has not been confirmed. The simulator now excuses only the named snapshots.

**Cost.** `recovery resume` leaves a volume that would lose a snapshot to `volume recover`. One optional field in a control message. With a server of 0.3.0, a plan may name a snapshot that then remains.

**Tests.** `name_each_snapshot_that_the_survivor_lacks`, `refuse_plan_that_precedes_a_snapshot`, and every forced recovery of the simulator.
