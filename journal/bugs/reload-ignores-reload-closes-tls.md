# A reload asked for `reload_closes_tls` although it was set

**Found by** a model tester.

**Symptom.** The first TLS client connected during a reload, which then failed with "set reload_closes_tls = true".

**Cause.** Only the new program's check reads that setting. If the check had seen no TLS connection, the old process refused a later one regardless.

**Fix.** The old process repeats the check once, with the new connection count.

**Cost.** Such a reload pauses the guests a second time.

**Test.** `apply_reload_closes_tls_to_client_that_connects_during_reload`.
