# A guest from 5c46859 overwrote its successor after the upgrade

**Found by** a model tester, from a caveat in the manual. A QEMU with an unanswered write was paused during the upgrade, another process wrote, and QEMU resent its write.

**Cause.** That release recorded no writer, and detached its volumes when a gateway stopped.

**Fix.** A gateway that finds no record of earlier clients saves its start time in `SOCKET_PATH.upgrade`, and keeps it if the cluster has version 5. A process that started earlier may write to a migrated volume
under its plain name only as the first writer since the upgrade.

**Rejected.** Refusing all earlier processes would stop every guest that was kept running. Without the check of the cluster version, each reboot would restrict the daemons that start before the gateway.

**Cost.** Such a process is also read-only if it has never used the volume. **Tests.** `admit_process_from_before_upgrade_only_as_first_writer` and `restrict_only_processes_that_precede_an_upgrade`.
