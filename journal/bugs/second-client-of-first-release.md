# A second client of 0.1.0 overwrote the first one's write

**Found by** a model fixer, by reading.

**Symptom.** After an upgrade by a restart, one process from before the upgrade wrote and closed the volume. Another then connected, and its write replaced that data.

**Cause.** Version 0.1.0 let every client write and recorded none. Only the write of a later process fenced those clients.

**Fix.** The file of writers also names the client that replaced the unrecorded writer. Every other process that is known to predate the upgrade gets a read-only disk. Earlier versions ignore the added field.

**Cost.** Until a reboot or the deletion of that file, such a volume cannot move to another guest that already ran at the upgrade.

**Limit.** A client without a known start time (over TLS, hidden, or in another PID namespace) is not fenced by this. That would also refuse each later restart of the guest itself.

**Test.** `fence_client_from_before_upgrade_once_another_such_client_has_written`.
