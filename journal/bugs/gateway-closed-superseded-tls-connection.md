# The gateway closed a superseded TLS connection, and QEMU overwrote its successor

**Found by** a model tester, with a paused QEMU whose read data was evicted. It reconnected with the same token, and so became the newest connection.

**Cause.** The reply's header had reported success, so a failed reread closed the connection, and every reread of a superseded connection fails. The timeout of a write's payload closed it too.

**Fix.** On a writable TCP connection, the header of a reply with one segment is sent only while its data is in memory. A longer structured reply ends with a separate chunk.
An error can replace either. A long simple reply stays unfinished. A stalled payload is discarded, and its write fails.

**Limit.** A reconnection for another cause, such as a restart of the gateway, is covered by [a later fix](superseded-tls-client-returned-after-restart.md) only if the clients have different credentials names.

**Cost.** 20 bytes for each such long reply. **Tests.** Those in `superseded_clients.rs`.
