# Debian 12's `nbd-client` could not connect over TLS

A model tester found it.

**Cause.** `nbd-client` 3.24 offers only TLS 1.2, which the NBD specification requires. The gateway accepted only TLS 1.3.

**Fix.** The NBD port also accepts TLS 1.2, with ECDHE, ChaCha20-Poly1305 and the extended master secret. It stores no sessions, because a resumed one would skip the check for revocations. Nodes and the API keep TLS 1.3 alone.

**Cost.** A client that chooses TLS 1.2 reveals the names in both certificates.

**Test.** `serve_client_that_offers_only_tls_1_2` gives QEMU the priority string of `nbd-client`.
