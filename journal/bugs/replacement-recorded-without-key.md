# A replacement certificate counted as in use without its key

**Found by** a model, by reading. A test with two TLS connections confirmed it.

**How it showed.** A peer presented a replacement certificate, and signed the handshake with another key. The handshake failed, but the certificate was recorded. A leader then revokes the credentials that the real holder still uses.

**Cause.** The verifier recorded the certificate when it had checked the authority's signature. rustls checks the peer's own signature in a later call.

**Fix.** That later call records it, for clients and servers, and for TLS 1.2 and 1.3.

**Cost.** Each handshake parses the certificate once more.

**Test.** `record_replacement_only_once_the_peer_has_proved_its_key`.
