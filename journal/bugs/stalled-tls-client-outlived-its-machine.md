# A TLS client that had stopped reading stayed connected for minutes after its machine failed

**Found by** a model tester, on real processes: the gateway detached after 170 s instead of 30 s.

**Cause.** The gateway needs two unanswered probes of a zero window, and the kernel backs their interval off to 120 s.

**Fix.** `TCP_RTO_MAX_MS` limits the interval to 15 s. Kernels before Linux 6.15 lack the option, and keep the long wait.

**Rejected.** `TCP_USER_TIMEOUT`, or a timeout after one probe, would disconnect a live client.

**Open before Linux 6.15.** Between two probes, a failed client and a live one whose acknowledgment was lost have the same `tcp_info`. The kernel sends no keepalive while data is queued, and a model fixer
found no unprivileged call that forces a probe. `detect_failed_client_between_backed_off_probes` is an expected failure.

**Failed attempt.** The kernel shortens a probe's timer to `TCP_USER_TIMEOUT`. In an experiment on a loopback socket without `TCP_RTO_MAX_MS`, moving that timeout 15 s ahead every 2 s kept the probes at most 13 s apart.
But 14 s after the last move, the kernel aborted the connection of the live client. A paused gateway would thus disconnect its stopped guests, so it was not adopted.

**Cost.** None.

**Test.** `probe_monitored_socket_twice_per_timeout`.
