# A forced recovery lost snapshots that its plan had not named

**Found by** a model tester's check of random forced recoveries, twice. The survivor's rebuild had not started, and two snapshots were gone after the confirmation.

**Cause.** The plan listed the snapshots that the survivor's inspection called damaged, and an inspection covers only those that the replica has. For the others, the plan had one sentence,
"Those taken after the first lost write are lost with it", and `--json` had nothing. `recovery resume` checks that list, so it confirmed such a plan by itself.
The simulator had the same gap: it excused every snapshot after the survivor's last record.

**Fix.** The inspection reports the replica's snapshots. The plan adds each registered snapshot that is not among them with the same LSN to `damaged_snapshots`, so older clients print it too.
A snapshot that is registered after the plan outdates it. No clone is lost: it has its own replicas, and a pending one has not been confirmed. The simulator now excuses only the named snapshots.

**Mistakes.** A second model tester found two during a rolling upgrade. The new command line had dropped that sentence, so the plan of a controller of 0.3.0 said nothing about snapshots. And for a server of 0.3.0, which reports no list,
the plan announced the deletion of every snapshot that it might lack. Only those after its last record are now certain. If a later primary has existed, the others are `uncertain_snapshots`. Without that field, the sentence is printed again.

**Cost.** `recovery resume` leaves a volume that may lose a snapshot to `volume recover`. One optional field in a control message, and one in the API.

**Tests.** `name_each_snapshot_that_the_survivor_lacks`, `refuse_plan_that_precedes_a_snapshot`, `separate_missing_from_uncertain_snapshots_of_survivor_that_lists_none`,
`state_loss_of_snapshots_that_an_earlier_release_cannot_prove`, and every forced recovery of the simulator.
