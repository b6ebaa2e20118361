# A snapshot's client reconnected to a later snapshot of that name

**Found by** a model tester.

**Symptom.** QEMU had `db@nightly` open. The snapshot was deleted and created again, and the gateway restarted. QEMU then read the new snapshot's data.

**Cause.** An NBD client identifies its export only by name, and a reconnection looks like a new client.

**Fix.** `snapshot uri` prints the export name with the IDs of the cluster, the volume and the snapshot. A client that is configured with the bare name is
still affected, because the protocol gives the gateway nothing by which to recognize it.

**Cost.** A stored URI no longer follows a snapshot's rotation.

**Tests.** `refuse_uri_of_replaced_snapshot`, and `refuse_reconnection_by_name_to_replaced_snapshot` as an expected failure.
