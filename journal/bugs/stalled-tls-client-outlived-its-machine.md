# A TLS client that had stopped reading stayed connected for minutes after its machine failed

**Found by** a model tester, on real processes: the gateway detached after 170 s instead of 30 s.

**Cause.** The gateway needs two unanswered probes of a zero window, and the kernel backs their interval off to 120 s.

**Fix.** `TCP_RTO_MAX_MS` limits the interval to 15 s. Kernels before Linux 6.15 lack the option, and keep the long wait.

**Rejected.** `TCP_USER_TIMEOUT`, or a timeout after one probe, would disconnect a live client.

**Cost.** None.

**Test.** `probe_monitored_socket_twice_per_timeout`.
