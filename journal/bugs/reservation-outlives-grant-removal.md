# A `volume attach` that raced a `grant remove` left a reservation

**Found by** a model, by reading. A test of the core confirmed it, also for a handoff. With `--force`, the reservation fenced the volume's holder too.

**Cause.** The leader checked the grant when it accepted the request. The removal could commit, and find no reservation to release, before the update did.

**Fix.** The state machine checks the grant when it applies the update, and the request then fails with `not_granted`. Log entries of earlier formats lack
`requires_grant`, and keep their effect.

**Cost.** One more field in the log entry.

**Test.** `refuse_reservation_that_commits_after_grant_removal`.
