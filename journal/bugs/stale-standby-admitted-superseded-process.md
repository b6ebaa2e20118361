# A superseded process wrote through a handoff's destination with a stale config

**Found by** a model tester, on real processes, in 7 of 12 rounds. The destination was cut off from the controllers while its source got a new writer. A process that had lost a connection there earlier then
reconnected, overwrote an acknowledged block, and fenced its successor.

**Cause.** The [check for superseded processes](lifted-fence-readmitted-old-guest.md) used the source's `first_revision` from the stale config. The controllers recorded the process, and a recorded process is not checked again.
A holder is not affected: only its own updates give the volume a new writer while it is attached.

**Fix.** A standby's update names the `first_revision` that it has compared, and has no effect if the source has another. The leader then sends the config, and the gateway decides again.

**Rejected.** Confirming the config before the update leaves a window between the two. Repeating the check after the commit leaves the process recorded if the gateway crashes in between.

**Cost.** One optional field in the update, from cluster version 7 on, and one more round trip after a stale config.

**Test.** `compare_lost_connection_with_writer_of_source_that_standby_has_missed`.
