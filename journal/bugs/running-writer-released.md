# A restarted gateway gave away the volume of a running writer

**Found by** a model tester, in four ways. In each, another process wrote and flushed, and the first one's resent write then overwrote that.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The gateway has its own PID namespace | All its clients had one identity | It identifies them by the inode of `SO_PEERPIDFD` | `refuse_second_process_of_another_pid_namespace` |
| The gateway has no free descriptor | Any error in reading `/proc` counted as an exit | An exit needs `ESRCH`, a zombie or another start time. A connection that cannot be identified is closed | `keep_absent_writer_while_gateway_has_no_descriptor` |
| The writer abandons a handshake and retries later | Its admission counted as its return, and the closed socket as its departure | It is absent until its first request | `keep_volume_after_abandoned_reconnection` |
| A daemon forks, and its parent exits | Only the parent was recorded | Workers are recorded too | `readmit_each_absent_worker_with_or_without_its_parent` |

**Cost.** The gateway cannot see the exit of a process in another PID namespace, except by a reboot. If such a guest ends while it is disconnected, its successor needs `volume detach --force`.

Before Linux 6.9, pidfds have no unique inode, so the first case needed [another fix](unproved-writer-identity.md).
