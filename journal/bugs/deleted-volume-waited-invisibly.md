# A deleted volume waited for an absent server, and no command showed it

**Found by** a model tester, on release 0.3.0.

**How it showed.** After a power loss, a server with only a deleted volume stayed down. At the next clean shutdown, healthy volumes on its peers needed the operator.

**Cause.** The deleted volume's election never ended, so its members stayed unconfirmed. That denies a shard its stop record, and a server its WAL proof. `recovery resume` hid deleted volumes.

**Fix.** The plan lists and resumes a deleted volume that has a quorum.

**Second fix**, by a model fixer. Until the operator acted, one unconfirmed replica still denied both proofs to its whole shard or server. From cluster version 7, both hold for each replica:

- A shard that cannot log its stop record puts the boot's ID into the header of each confirmed replica. A boot that hears no controller carries those records on.
  Servers learn the version from the reply to a heartbeat, because release 0.3.0 refuses a header with an unknown field.
- The controllers record a server's WAL revision with the volumes that it does not cover. Each of those keeps its earlier revision, because the restart after an outage makes every member unconfirmed.

**Rejected, without being built.** Marking the unconfirmed replicas instead: a lost or late mark would make one count as confirmed.

**Cost.** Two new stored fields and one command. While a volume waits, its servers write one header per replica at a stop, and the controllers' record of WAL positions lists it.

**Limit.** A server with more than 4,096 unconfirmed members still gets no new WAL revision.

**Tests.** `list_deleted_volume_that_waits_for_an_absent_server`, and the scenarios `resume_after_clean_stop_beside_waiting_volume`, `resume_with_position_of_gateway_beside_waiting_volume` and
`wait_beside_waiting_volume_after_later_crash_or_before_finalization`.
