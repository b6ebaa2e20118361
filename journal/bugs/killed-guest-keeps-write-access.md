# A killed guest kept the right to write

**Found by** a model tester.

**Symptom.** A client with 48 MiB queued on a rate-limited volume was killed. Its restart got a read-only disk.

**Cause.** Under backpressure the socket is not read, so the gateway noticed the close only at its next reply.

**Fix.** A connection with unanswered requests polls for a hang-up every 100 ms, at the cost of one system call. A second model tester found that
the first version missed a connection whose only request waits for memory.

**Rejected.** Ignoring a connected writer whose process has exited is unsafe, because a child or the kernel can still hold its socket.

**Tests.** `close_export_of_client_that_exits_under_backpressure` and `close_export_of_client_that_exits_while_waiting_for_memory`.
