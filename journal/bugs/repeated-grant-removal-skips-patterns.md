# A repeated removal of several grants waited only for the first

**Found by** a model tester, with the servers partitioned from the controllers. `grant remove gateway-1 a b --force` timed out for `b`. Its repetition
reported only that there was no grant `a`, and the guest still wrote to `b`.

**Cause.** The command line sent the request only for the first missing pattern.

**Fix.** It sends one for each missing pattern, and reports each result.

**Cost.** Up to 10 s per pattern while a server is unreachable.

**Test.** `wait_for_every_pattern_in_repeated_grant_removal`.
