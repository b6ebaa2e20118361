# A retried group creation made a group of one later volume

**Found by** a model tester.

**Symptom.** After a lost response and the replacement of one member, the retry created a "complete" group of only the new volume.

**Cause.** The request skipped the members that had its token, and started a group of the others.

**Fix.** All members record a creation at once, so a token on only some of them gives `result_deleted`. If all were replaced, the request's
[revision](late-retry-repeated-a-rollback.md) refuses it.

**Tests.** `repeat_no_creation_for_a_replaced_member`.
