# `grant remove` left the remaining grants after a timeout

**Found by** a model tester. With a dead server of `db`, `grant remove h1 db web` reported that the removal was stored, and `h1` still wrote to `web`.

**Cause.** The command line returned at the first error, and the wait for enforcement had made errors likely.

**Fix.** It sends the request of every pattern, and then reports each failure with its pattern.

**Cost.** Each pattern can take 10 s to fail.

**Test.** `remove_remaining_grants_after_enforcement_timeout`.
