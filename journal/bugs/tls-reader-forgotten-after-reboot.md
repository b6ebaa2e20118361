# A reboot or an abandoned handshake lost a reader's IDs

**Found by** a model fixer and a model tester, by reading.

**Symptom.** A reader of `db@nightly` reconnected and read a later snapshot of that name. Either it used TLS and the gateway's machine had rebooted, or it had abandoned an earlier reconnection.

**Cause.** The file of readers is valid for one kernel boot, which a client over TLS outlives. A handshake also counted as the reader's return, and its closed socket as the departure.

**Fix.** The gateway flushes the readers over TLS to its state directory before it answers their handshake. A process stays absent until its first request, as a writer does.

**Cost.** Two flushes when a read-only connection over TLS opens, and two when it closes. One without IDs is refused if that fails. A reboot no longer ends the refusal of a host whose reader has lost its connection.

**No fix is possible** for that refusal (`admit_new_tls_client_to_replaced_volume_after_reader_has_exited`). Take two runs in which a reader loses its connection and its export is replaced. In one it reconnects.
In the other it exits while the gateway is down, and a new process connects. The gateway receives the same address, certificate and options in both, and NBD has no client or session ID. An idle reader can
reconnect after any time, so no timeout separates the runs. Admitting the new process therefore gives the reader wrong data. A name with IDs separates them, and the error states it.

**Tests.** `refuse_replaced_snapshot_to_tls_reader_after_gateway_reboot` and `refuse_replaced_snapshot_after_abandoned_reconnection`.
