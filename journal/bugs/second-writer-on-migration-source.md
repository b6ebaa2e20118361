# A second process wrote on the source of a finished migration

**Found by** a model tester.

**Symptom.** The migrated guest had only read, and the source's QEMU had exited. A new process on the source got a writable disk, and the guest then read its data.

**Cause.** Only the source's detach completed the handoff. A read-only client prevented that detach. During an election of the controllers, the new attach could also overtake it.

**Fix.** While the config has a writer for the standby, the source admits only the writers that it already lists. The destination admits a writer only once the controllers have recorded it, so every later attach sees it.

**Rejected.** Ordering the attach after the detach does not help beside a read-only client.

**Cost.** A writable connection to the destination waits for one commit, and is refused without controllers. A new guest on the source needs `volume handoff --cancel` first.
A writer over TLS that loses its connection to the source during a migration waits for that command too.

**Remainders.** A second model tester showed two more cases. A source that was cut off from the controllers never learned of that writer, so the primary now sends its config before it confirms a new connection's size
(`refuse_new_writer_on_source_that_is_partitioned_from_controllers`). Any process with the name and address of a killed TLS writer counted as that writer, and is now refused
(`refuse_successor_of_killed_tls_source_until_cancellation`).

**Limit.** The source admits a writer while neither it nor the primary has received that config.

**Tests.** `refuse_new_writer_on_source_while_destination_has_a_writer` and `refuse_writer_on_destination_until_controllers_have_recorded_it`.
