# A reader reconnected to a later volume or bitmap base of the same name

**Found by** a model tester.

**Symptom.** After a gateway's restart, a client of `db+read-only` read a new volume called `db`. A client of a pinned snapshot got the dirty bitmap of a replaced base,
which reported changed blocks as clean.

**Cause.** As for [snapshots](reconnection-to-replaced-snapshot.md), each connection resolved its names again.

**Fix.** The gateway's file of readers covers every read-only connection, with the newest snapshot at its start. A reconnecting client's queries of a later base fail.

**Failed attempt.** Omitting that base from the handshake made QEMU retry without end.

**Cost.** One small file write per read-only connection. A reboot needed [another fix](tls-reader-forgotten-after-reboot.md).

**Tests.** `refuse_reconnection_of_reader_to_replaced_volume` and `fail_query_of_replaced_bitmap_base_after_reconnection`.
