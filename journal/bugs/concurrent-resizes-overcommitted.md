# Concurrent resizes exceeded the limit on over-commit

**Found by** a model tester, on real processes. With slow controller disks, 16 resizes reached 1,200% under a limit of 100%.

**Cause.** The check saw only sizes that two replicas had saved: neither pending resizes nor uncommitted commands.

**Fix.** Pending sizes count. While a limit is set, a creation, clone, resize or import waits for the uncommitted ones on its servers.

**Cost.** With a limit, those commands commit one at a time per server.

**Test.** The controller's `limit_overcommit_of_concurrent_resizes`.
