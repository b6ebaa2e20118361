# A gateway assumed a writer's exit or identity across PID namespaces

**Found by** a model tester and a model fixer.

**Symptom.** A second process wrote while the first could still reconnect. The gateway had restarted in another PID namespace, or its kernel gave the processes of other namespaces no ID.

**Cause.** A recorded PID did not state its namespace, so `ESRCH` in any namespace counted as an exit. All processes without an ID were equal, so any of them counted as the absent writer.

**Fix.** A writer's record states the kernel boot and the PID namespace. A free PID proves an exit only in that namespace. A gateway in the initial namespace also searches all processes for the
PID and start time. A process without an ID is never the absent writer, and its refusal names the remedy. A `/proc` of an outer namespace is ignored, because it shows other processes under the same PIDs.
A record of an earlier version matches the process with its PID and start time. `SOCKET_PATH.namespace` is no longer used.

**Rejected.** Extending that file fails whenever it is lost. Packing the namespace into the start ID leaves too few bits to recognize a reboot.

**Cost.** The record has new variants, so it needs node protocol 4. A volume needs `volume detach --force` and `volume attach` in three more cases: a container restarts with the gateway and its guests, and gets another
namespace inode; a guest of another namespace loses its connection before Linux 6.9; or a writer is disconnected during the upgrade, and exits or is hidden in the gateway's container.
`release_volume_after_restart_of_container_with_gateway_and_writer` shows the first as an expected failure. From the new container, it looks like a move of the gateway alone.

**Regression.** A model tester upgraded by a restart with `hidepid`, and the running guest was locked out. An earlier version's record without a start time is now taken for one of the initial namespace.
That is wrong if such an upgrade also moves the gateway out of a container.

That case and a container with its own boot ID needed [another fix](container-restart-counted-as-reboot.md).

**Tests.** `refuse_second_writer_after_gateway_leaves_container_without_its_state_files`, `refuse_second_process_without_pidfd_until_forced_detach`, which disables `SO_PEERPIDFD` with seccomp,
`prove_exit_only_in_recorded_or_initial_namespace_or_after_reboot` and `refuse_process_that_only_resembles_absent_writer`.
