# `credentials issue --replace` could lose against older credentials

A model tester rotated credentials on a machine whose clock was ahead, and issued the replacement with another copy of the authority. The old credentials then revoked the new ones.

**Cause.** Without the serial log, only the clock orders two certificates.

**Fix.** The command refuses unless the log knows the name, or `--generation` is given. `credentials revoke` needs no log. A second model tester found that a read-only log passed that check, but was then ignored; it now orders the serial too.

**Rejected.** Starting a generation for each replacement would order them, but a later `revoke` that knows nothing of an unused replacement would miss it. The controllers cannot decide either: a certificate from a fast clock equals one that was really issued later. For the same reason, two copies of the log that have diverged still depend on their clocks.

**Test.** `refuse_replacement_that_serial_log_cannot_order`.
