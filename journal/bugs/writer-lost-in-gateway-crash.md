# A gateway's crash lost a writer that the controllers had not recorded

**Found by** a model fixer, and for an upgrade from 0.1.0 by a model tester.

**Symptom.** After the gateway's restart, a second process wrote and flushed. The first one then reconnected, and its resent write overwrote that.

**Cause.** The gateway admitted a writer at once and told the controllers afterwards, which they cannot commit while they are down. Version 0.1.0 recorded
no writers at all, and its placeholder excluded nobody.

**Fix.** The gateway saves its writers in a file beside its socket before it answers a handshake. The next process repeats those `RecordWriter` requests before it
attaches or releases anything. They name the old attachment generation, so a forced detach still discards them. The file is not flushed, because a
local writer does not survive a reboot either. A writer over TLS does, so its handshake waits for the controllers' record, as does any writer if the file cannot be written.

A client of 0.1.0 is older than the first upgraded gateway process. A younger process waits 17 s for it, which exceeds QEMU's longest retry delay, and its first write
fences all clients that may be older. Only the choice of the writer depends on that timeout.

**Rejected.** Waiting for the controllers in every handshake refuses local connections while they are down. Refusing younger processes for good blocks a guest that
was restarted during the upgrade.

**Cost.** One small file write per writable connection, and one commit per new writer over TLS. Without controllers, such a writer is refused.
All writers are refused while the socket's directory is read-only, because the outdated file cannot be removed.

**Regression.** A model tester flipped one bit of the file, and its replay admitted a second writer. The file now has a CRC32C (`load_only_intact_state_of_this_kernel_boot`).

**Limit.** Two clients that may both predate the upgrade cannot be told apart, because 0.1.0 left no record. The first to connect becomes the writer, and its write [fences the other](second-client-of-first-release.md).

**Tests.** `keep_write_access_for_unrecorded_writer_after_gateway_crash`, `readmit_unrecorded_writer_after_two_gateway_crashes`, `discard_saved_writer_after_forced_detach`,
`refuse_writer_over_tls_until_controllers_have_recorded_it`, and the gateway's module `unrecorded_writers`.
