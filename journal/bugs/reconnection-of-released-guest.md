# A guest whose volume had been released reconnected and overwrote newer data

**Found by** a model tester. Its two triggers, a gateway's stop and a long partition, were already fixed. Reading that fix, and a second model tester, found the cases below.

**Symptom.** QEMU reconnects by name and resends its unanswered write. It reached a volume that others had written meanwhile, or a new volume of that name.

**Causes.**

- A fence was deleted with its volume, so a fenced gateway could attach the next volume of that name.
- The gateway detached the volume after a TCP reset or FIN, which a firewall or proxy also sends, and after it had itself closed a connection that stalled within a
  payload or whose certificate was no longer trusted.
- The controllers recorded one writer, and none from another PID namespace. After a gateway's crash, any short connection released the volume of the others.

**Fix.** The controllers keep a deleted volume's fences under its name, for the last 16,384 such names, and the next volume of that name inherits them.
An import's token passes a fence without lifting it, so a restore still works. A writer whose connection ends in one of those ways keeps the volume, like an
unreachable one. The gateway checks periodically whether such a process has exited; before, it checked only when another client connected.
The controllers record every writer. A first version took a FIN as the client's exit, which is wrong behind a proxy.

**Cost.** The volume of a writer over TLS that is killed stays attached until that client writes again, or until `volume detach --force`.

**Tests.** `keep_fence_for_next_volume_of_same_name`, `keep_volume_for_writer_after_connection_reset`,
`keep_volume_for_writer_whose_stalled_connection_was_closed`, `keep_multi_writer_volume_for_each_writer_across_restart` and
`release_volume_when_absent_writer_exits`.
