# A dead connection's write overwrote its successor's

**Found by** two model testers.

**Symptom.** A client was killed with an unanswered write. Its successor wrote and flushed the block, which later held the dead client's data again.
That happened over TLS after a partition or under backpressure, and on the Unix socket after a reload had timed out.

**Cause.** Over TCP, the client's kernel still delivers the data of a closed socket. On the Unix socket, a reload stops reading a connection, and
resumed without the send whose failure otherwise reveals a dead client. The single-writer rule hid both, because the successor was read-only
until the old connection had ended. Both still showed on a multi-writer volume. By reading, the second also affected a process that reconnects.

**Fix.** One name and address has one writing connection over TLS, also on a multi-writer volume. A connection on the socket polls for a hang-up
before it resumes in a new phase or process, and discards its input if there is one.

**Cost.** Several writers on one machine cannot share a multi-writer volume over TLS.

**Tests.** `discard_requests_of_connection_that_closed_during_suspension` and `refuse_second_writing_connection_of_one_host_on_multi_writer_volume`.
