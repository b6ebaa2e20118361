# A container's boot ID or clock counted as the exit of a running writer

**Found by** model fixers, by reading. Tests then showed each case on the released program.

**Symptom.** After the gateway's restart, a second process wrote while the first could still reconnect and resend its writes.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The gateway's container mounts its own boot ID | Each new ID counted as a reboot, which ends all writers and invalidates the state files | An ID that is not on `procfs` is unknown, and a reboot needs two known IDs. Such a gateway flushes its state files | `keep_writer_across_restarts_of_container_with_own_boot_id` |
| The gateway enters a time namespace | The kernel shifts start times for it, so the PID looked reused | With an offset, start times count as hidden | `keep_writer_after_gateway_enters_time_namespace` |
| An upgrade moves a gateway with `hidepid` out of a container | The old record's PID was looked up only in the initial namespace | It must be free in every namespace | `refuse_second_writer_after_upgrade_moves_gateway_with_hidepid_out_of_container`, which rewrites the saved record |

A returning process matches its record by pidfd inode, or by namespace and PID, if the start times are not comparable. A false match means that the recorded process has exited.

**Regression.** After an upgrade from node protocol 3 by a restart in such a container, the guest was locked out, as a model tester's script showed. Its old record now matches by PID
(`readmit_process_by_pid_if_earlier_version_recorded_start_time_of_container`).

**Rejected.** Reporting the unknown ID to the controllers too would make two clones of a container one instance.

**Cost.** A gateway without the kernel's boot ID makes two flushes when a connection opens, and two when it closes. It proves no reboot, so after a crash of its container or machine,
a writer of another PID namespace needs `volume detach --force` and `volume attach`. So does a hidden writer that exits while it is disconnected during an upgrade from node protocol 3 or earlier.

**Limits.** An emulated `procfs` looks like the kernel's. A record that an earlier version wrote under a container's ID looks like a reboot to a gateway outside it.
A host process with the same PID as an old record without a start time is taken for that writer: refusing it [locked out running guests](unproved-writer-identity.md).
