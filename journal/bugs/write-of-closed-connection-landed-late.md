# The write of a closed connection landed after later requests

**Found by** a model tester, without a fault. Over TLS, it overwrote an acknowledged write seconds later. Locally, a busy connection overtook it in 5 to 40% of the rounds.

**Cause.** The server assumed that a send to a closed socket fails, but over TCP the first one succeeds. Locally, it executed a connection's requests before it checked for the hangup.
And a read waited for another client's writes only once that client was released.

**Fix.** `PeerCheck` polls the socket before a batch's first mutation if the volume has another client. After 100 ms of backpressure, it first waits until the client has acknowledged
or reset the latest replies. A read waits for the overlapping writes whenever another client has an unanswered one.

**Rejected.** `RDHUP` alone misses a FIN that is queued behind unread requests.

**Failed attempt.** The first fix ignored a FIN unless the connection had stalled, to serve a client that only ends its output. A second model tester then overtook a closed TLS connection in 1 to 6% of the rounds.
Such a client now loses its unread writes, with its connection, if the volume has another client.

**Cost.** One system call per batch of writes on a volume with several connections, and one round trip after each long stall over TLS. Neither was measured.

**Tests.** `start_write_after_backpressure_only_if_client_acknowledges_the_replies`, `drop_unread_write_of_closed_connection_only_beside_another_client` and
`delay_overlapping_read_behind_writes_of_client_whose_close_is_unnoticed`. The dead client of `waiting_write_with_a_late_payload_never_overwrites_later_writes` only shuts down its
receiving side, like a TCP peer whose close has not arrived: the write of a closed socket is dropped, and would not test the order.
