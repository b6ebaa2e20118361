# A superseded TLS client overwrote its successor after a restart of the gateway

**Found by** a model tester. A paused QEMU shared its token with a later client. The gateway restarted, QEMU reconnected last, and overwrote an acknowledged block.

**Cause.** The newest connection wins, and a restart forgot which client had lost.

**Fix.** The durable file of TLS readers now has each TLS connection with a token too. A client that opens the token marks the open and lost connections of all other credentials names, and gets its export only after that is flushed.
A marked name is refused before it can end its successor. The check is repeated with the marking, because two handshakes can overlap. A clean close removes the entry, so clients that take turns still work. `multi-writer` volumes are exempt.

**One credentials name.** The gateway receives the same bytes from both clients, and from one that reconnects twice. The source address does not identify a client behind NAT or a proxy.
Refusing both when a superseded connection still answers keepalives would take the disk from a sole guest whose proxy keeps a dead connection open. Neither was built.
A later review tried two more rules on paper. Refusing a name that returns to an earlier source address stops a sole guest behind two proxies or a NAT pool, and misses two guests on one host. Refusing the name after any
lost connection ends every TLS guest at each restart of its gateway. Each takes the disk from a guest that follows the manual, to protect one whose token was given out twice.

**Second fix.** The gateway cannot tell the two clients apart, but it knows when there may be two: a client that reconnects has closed its earlier connection, which TCP reports within the keepalive's 30 s.
So a connection is marked, durably, when a later one with its name replaces it. The mark ends if the peer closes or resets that connection, or stops answering. If the gateway ends it instead, by a crash, a restart, a reload or
a revocation, the name is refused the token. That stops both clients until `volume attach`. The test therefore no longer expects the successor with the same name to write, and it checks the new token.

**Two regressions.** A second model tester found both on real processes. The gateway did not read a replaced connection whose requests waited for an unavailable volume, so it missed the end of a killed
guest, and a restart then refused that guest's successor. A superseded connection is now read regardless of its limits, and its further requests fail at once, so a closed socket answers with a reset.
And a reconnection beside its own open connection was refused if the mark could not be saved. That error is now only logged, so an unwritable disk leaves two clients with one name unprotected, as before.

The mark is not kept after a reset or a timeout, because every reconnection after a network fault looks like that. Two such clients then remain one writer, as the guarantees state.
[Token binding](../token-binding.md) has since replaced this file and its tests, and closed the case of the unwritable disk.

**Log.** A model tester could not tell from the gateway's log why a token was refused. The gateway now logs each refusal of a token over TLS with its reason.

**First attempt.** Every such handshake waited for the flush. On a busy disk that took over 0.5 s, and a test's reload cut it off. Now only a client that supersedes another waits.
So a power loss just after a client has connected can lose its entry; a crash of the process cannot.

**Cost.** One flushed file replacement in the background for each TLS connection with a token, and one at its close. A guest that moves back to a host on which it has lost a connection needs a new token.
The file keeps 8,192 lost connections.
A reconnection beside its own open connection waits for one flush. A sole guest needs a new token if its gateway restarts before it has noticed the end of the guest's earlier connection: for up to 30 s, or as long as a proxy keeps that open.

**Tests.** `notice_end_of_superseded_connection_whose_requests_wait`, `refuse_only_superseding_client_while_file_is_unwritable`, `refuse_superseded_client_after_gateway_restart`, `refuse_superseded_tls_client_without_ending_its_successor`, `refuse_superseded_token_after_reboot_unless_its_client_has_closed`,
`refuse_superseded_client_with_same_credentials_after_gateway_restart` and `refuse_credentials_name_only_if_gateway_has_ended_its_replaced_connection`.
