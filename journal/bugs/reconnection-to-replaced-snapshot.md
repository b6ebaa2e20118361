# A snapshot's client reconnected to a later snapshot of that name

**Found by** a model tester.

**Symptom.** QEMU had `db@nightly` open. The snapshot was deleted and created again, and the gateway restarted. QEMU then read the new snapshot's data.

**Cause.** An NBD client identifies its export only by name, and a reconnection looks like a new client.

**Fix.** `snapshot uri` prints the export name with the IDs of the cluster, the volume and the snapshot. That first fix left out the bare name, on the wrong
assumption that the gateway cannot recognize a client. It identifies readers as it does writers, and saves each open connection's IDs in a file beside its socket. A client
that has not closed its connection is refused any other snapshot of that name.

**Cost.** A stored URI no longer follows a snapshot's rotation. A connection by bare name costs one small file write. It is refused if that fails. If such a client over TLS loses
its connection, its host needs `snapshot uri` for all later snapshots of that name.

**Regressions.** A model tester showed that another process of that host cleared the entry, so only an identified process does now. A reload also left the entry of a
deleted snapshot's open connection behind. Such a connection now takes over its process's remaining entry.

A reboot needed [another fix](tls-reader-forgotten-after-reboot.md).

**Tests.** `refuse_uri_of_replaced_snapshot`, `refuse_reconnection_by_name_to_replaced_snapshot`,
`refuse_replaced_snapshot_only_to_process_that_lost_its_connection` and `refuse_replaced_snapshot_to_absent_host_unless_it_states_the_ids`.
