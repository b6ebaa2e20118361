# Throttled guests prevented a reload

**Found by** a model tester.

**Symptom.** With eight guests at `--max-rate 2MB`, a reload failed after 60 s, although no request took a second.

**Cause.** All connections must finish their requests within one pause of 150 ms, and the limits delayed each request for longer.

**Fix.** The limits do not apply during the pauses 1, 2, 4, 8 and so on, in which the connections on the socket start no request.

**Rejected.** A longer pause delays every other guest.

**Regression.** The first version suspended them in every pause, and a model tester measured 836 IOPS under a limit of 100 during a blocked reload. It also restored them only after the
connections had resumed, which made `keep_io_limit_in_most_pauses_of_blocked_reload` fail intermittently.

**Cost.** The queued requests exceed the limits up to seven times per reload. That load, at a queue depth of 512, still reached 234 IOPS in the first seconds.

**Replaced.** A reload now [carries unanswered requests](../gateway-restart.md#why-the-drain-was-removed), and the limits always apply.

**Tests.** `reload_gateway_while_io_limit_delays_a_request` and `keep_io_limit_during_blocked_reload`.
