# A gateway that restarted in its own PID namespace released running writers

**Found by** a model tester. The gateway ran in the host's PID namespace and restarted in a new one. A second process wrote and flushed, and the first one's resent write then overwrote that.

**Cause.** A recorded PID does not state its namespace. In the new one it gave `ESRCH`, which counted as proof of an exit.

**Fix.** `SOCKET_PATH.namespace` records that the gateway has run in the kernel's initial namespace, and when it left. No process that started before that time counts as exited.

**Cost.** After such a move, the gateway cannot recognize a running guest. Its reconnection is read-only, and its volume needs `volume detach --force` and `volume attach`.

**Limits.** It missed a move out of any other namespace, during an upgrade, or without the file. [A later fix](unproved-writer-identity.md) replaced it.

**Test.** `refuse_second_writer_after_gateway_leaves_initial_pid_namespace`.
