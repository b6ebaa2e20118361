# One returning connection ended the claim of a process with two

**Found by** a model tester.

**Symptom.** A process lost two connections in a gateway's crash. One reconnected and closed. Another writer was then admitted, although the second could still reconnect and resend its writes.

**Cause.** An absent writer had no count of connections.

**Fix.** The file of writers repeats a process for each connection, and the replay passes that on. Each new connection's first request subtracts one.

**Rejected.** Keeping the count current on the controllers costs a commit per connection. Keeping every such process until its exit would refuse a guest's disk to others after it was unplugged.

**Cost.** A process that opens fewer connections than it has lost keeps the volume until it exits. A reload between two returns needed [another fix](reload-counted-returned-connection-as-lost.md).

**Limit.** NBD has no connection ID, so any new connection of the process counts as a returning one. Without the file, the count is one.

**Tests.** `keep_volume_until_each_lost_connection_has_returned` and `count_lost_connections_across_crash_and_reload`.
