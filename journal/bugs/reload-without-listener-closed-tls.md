# A reload that removed the TLS listener closed its connections

**Found by** a model, by reading.

**Symptom.** A guest over TLS lost its disk although `reload_closes_tls` was false.

**Cause.** The new program read that setting only if it had a `tls_listen_address`.

**Fix.** The check no longer depends on the listener.

**Cost.** None.

**Test.** `refuse_reload_that_removes_listener_of_open_connection`.
