# A killed client over TLS holds its volume

**Found by** a model tester, as a regression of [an earlier fix](reconnection-of-released-guest.md). **Open**, because no fix is safe.

**Symptom.** A tool opens a volume over TLS without `+read-only`, only reads, and is killed. The volume stays attached until that host writes, or until `volume detach --force`.

**Cause.** The gateway receives the same bytes in two histories: a handshake, some reads, and a FIN or a reset without `NBD_CMD_DISC`. In one, a reader has died. In the other, a proxy or
firewall has closed the connection of a running guest, which will reconnect and resend its first write. An NBD client does not declare that it only reads, and TLS
authenticates neither a FIN nor a reset. `release_volume_of_killed_reader_over_tls` and `keep_volume_for_writer_after_connection_reset` are these two histories, and need opposite answers.

**Rejected.**

- Releasing a client that has never written lets the guest's resent write overwrite its successor's data. So does any timeout, or a release at a FIN.
- Fencing the client when a successor arrives protects the data, but lets any process take the disk of a running guest after one lost connection. The fence would also refuse
  every later process of that host, so an operator would still have to act.

**Test.** `release_volume_of_killed_reader_over_tls`, as an expected failure.
