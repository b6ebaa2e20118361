# A client was refused during a long rollback

**Found by** a model tester.

**Symptom.** A rollback waited for paused servers. A client that connected meanwhile failed after 10 s with "no controller answered".

**Cause.** The controllers delay an attachment by not answering it, which the gateway cannot tell from their outage.

**Fix.** The leader answers each delayed request with an empty volume list, and the gateway then restarts its clients' timeouts. Older gateways ignore that message.
Only a volume's 16 newest clients wait longer.

**Regression.** A model tester showed that a client which had left kept waiting too. It blocked reloads, and took the right to write from its successor.
A handshake now ends when its socket is closed, which `reload_gateway_after_client_has_left_during_rollback` tests.

**Cost.** A waiting client also delays a reload of its gateway.

**Tests.** `keep_client_waiting_through_long_rollback` and `keep_newest_clients_waiting_while_controller_delays_attach`.
