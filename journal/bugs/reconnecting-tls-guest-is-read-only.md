# A guest over TLS got a read-only disk at its reconnection

**Found by** a model tester.

**Symptom.** A firewall reset only the guest's end of its connection. QEMU reconnected, accepted a read-only export for good, and stopped the guest. A tool on the
guest's host that was connected after a gateway's restart had the same effect.

**Cause.** The gateway took any connection with that name and address for a running writer.

**Fix.** The new connection waits while the gateway sends TCP keepalive probes on the old one. It may write if the old one ends, and is read-only if that is acknowledged
and is known to be the writer's. Otherwise it is refused after 10 s, and QEMU retries.

**Rejected.** Refusing every second connection breaks tools that read beside the guest.

**Cost.** Such a tool waits up to 1 s unless it opens `VOLUME+read-only`, and the guest's idle connection then keeps getting a probe per second. Each writer over TLS takes a second descriptor.

**Limit.** A proxy that keeps the old connection open acknowledges the probes.

**Test.** `give_write_access_to_guest_whose_end_of_the_connection_was_reset`.
