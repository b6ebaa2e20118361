# Throttled guests prevented a reload

**Found by** a model tester.

**Symptom.** With eight guests at `--max-rate 2MB`, a reload failed after 60 s, although no request took a second.

**Cause.** All connections must finish their requests within one pause of 150 ms, and the limits delayed each request for longer.

**Fix.** The limits do not apply during such a pause, in which the connections on the socket start no request.

**Rejected.** A longer pause delays every other guest.

**Cost.** The queued requests exceed the limits once per attempt. While an unavailable volume delays the reload, that is every 750 ms for up to 60 s.

**Test.** `reload_gateway_while_io_limit_delays_a_request`.
