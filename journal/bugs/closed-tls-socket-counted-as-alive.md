# A TLS writer that closed its socket under backpressure reconnected read-only

**Found by** a model tester.

**Symptom.** A client with unsent requests closed its socket and reconnected. It got a read-only disk.

**Cause.** A closed socket acknowledges keepalive probes until it has sent its data, so the first connection counted as alive.

**Fix.** An acknowledgment counts only while the gateway's socket has neither unread input nor unacknowledged output.

**Cost.** Such a reconnection waits, and is refused after 10 s. So is a second process beside a writer whose socket is never empty.

**Test.** `ignore_acknowledgments_of_closed_socket_with_unsent_data`.
