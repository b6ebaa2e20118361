# A gateway did not expect or recognize a returning TLS client

**Found by** a model tester, in three ways.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A revocation of a writer's older credentials released its volume without a fence. It returned with new ones, and its resent write overwrote another writer's | A revocation counted as the client's end | The client is absent, as after any lost connection | `keep_volume_for_writer_with_revoked_credentials` |
| A reader that reconnected beside its half-open connection got the bitmap of a replaced base, in which a changed block was clean | Only absent readers limited the base | Open connections over TLS do too | `limit_bitmap_base_while_earlier_connection_of_host_is_open` |
| After `tls_listen_address` changed to `[::]`, reconnecting IPv4 guests were read-only | Their IPv4-mapped addresses differed from the recorded ones | Addresses are compared in canonical form | `readmit_ipv4_writer_on_ipv6_socket` |

**Cost.** The volume of a revoked writer that does not return needs `volume detach --force` and `volume attach`. While a host has a snapshot open over TLS, its further connections to that snapshot get `EIO` from the bitmaps of later bases.

**Not fixed.** A writer that reconnects, only reads and exits keeps its volume. The gateway receives the same bytes from another process of that host which reads while the writer is still absent, and releasing the volume
then would let a resent write overwrite a successor's. `protect_connected_client_from_other_writers_and_from_reload` asserts the refusal.
