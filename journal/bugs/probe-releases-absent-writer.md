# A short connection released the volume of a guest that had yet to reconnect

**Found by** a model tester.

**Symptom.** After a gateway's restart, one `nbdinfo` detached the volume without a fence. Another gateway attached it, and the guest's resent write overwrote
flushed data. It took a guest over TLS, or an attachment of version 0.1.0.

**Causes.** Any connection with the writer's name and address counted as its return. Version 0.1.0 recorded no writers, so its volumes looked unused.

**Fix.** A connection that cannot be identified replaces an absent writer only with its first write. An attachment of 0.1.0 gets the writer `Unrecorded`, which admits any
guest and ends with the first write.

**Cost.** If such a guest never writes again, its volume stays attached until `volume detach --force`. The same holds for a tool that opens a volume over TLS without
`+read-only` and is interrupted: it looks like a guest that has only read and whose connection a firewall has reset. `release_volume_of_killed_reader_over_tls` shows that as an expected failure.

**Tests.** `protect_connected_client_from_other_writers_and_from_reload`, which expected a read to release the volume, and `record_writer_when_attachment_of_format_2_is_replaced`.
