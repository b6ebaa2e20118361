# A second TLS client is refused beside a throttled writer (open)

**Found by** a model tester, as a regression of [the stricter liveness check](closed-tls-socket-counted-as-alive.md).

**Symptom.** A TLS writer has four 32 MiB writes queued at `--max-rate 1MB`. A second client with its name and address is refused after 10 s instead of being read-only.

**Cause.** While input is queued, only an acknowledged reply shows that the writer's socket is open, and no write completes within the timeout.

**Attempts.** None. Accepting keepalive acknowledgments would again make a reconnecting writer read-only.

**Cost.** The client must retry, or open `VOLUME+read-only`.

**Test.** `admit_second_tls_client_beside_throttled_writer_with_queued_input`, an expected failure.
