# A TLS writer that closed its socket under backpressure reconnected read-only

**Found by** a model tester.

**Symptom.** A client with unsent requests closed its socket and reconnected. It got a read-only disk.

**Cause.** A closed socket acknowledges keepalive probes until it has sent its data, so the first connection counted as alive.

**Fix.** The client must acknowledge data, which a closed socket answers with a reset, or a probe that follows its last data by at least 0.5 s.

**Failed attempt.** Requiring only an empty socket was not enough: a model tester showed that the gateway reads as fast as a link of 20 Mbit/s delivers.

**Cost.** Such a reconnection waits, and is refused after 10 s. So is a second process beside a writer that always has unacknowledged replies.

**Test.** `ignore_acknowledgments_of_closed_socket_with_unsent_data`.
