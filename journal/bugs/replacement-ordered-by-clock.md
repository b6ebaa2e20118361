# `credentials issue --replace` could lose against older credentials

A model tester rotated credentials on a machine whose clock was ahead, and issued the replacement with another copy of the authority. The old credentials then revoked the new ones.

**Cause.** Without the serial log, only the clock orders two certificates.

**Fix.** The command refuses unless the log knows the name, or `--generation` is given. `credentials revoke` needs no log. A second model tester found that a read-only log passed that check, but was then ignored; it now orders the serial too.

**Rejected.** Starting a generation for each replacement would order them, but a later `revoke` that knows nothing of an unused replacement would miss it. The controllers cannot decide either: a certificate from a fast clock equals one that was really issued later. For the same reason, two copies of the log that have diverged still depend on their clocks.

**Test.** `order_replacement_by_serial_log_before_finalization` and `order_rotation_by_read_only_serial_log`.

## An outdated log

**No fix exists while issuance is offline.** Take two copies of the log. In one run, the first copy issues X on Monday with a clock that says Friday, and the second issues the replacement Y on Tuesday.
In another, Y is issued on Tuesday, and X on Friday with a right clock. From Friday on, all files and certificates are equal, yet Y must revoke X only in the first run.

Asking the leader for the name's highest serial would miss credentials that it has not seen, which include those of every `nbd-client`, and issuance must work without a cluster.
A counter of replacements in the serial would let Y win in both runs, unless X is a replacement too: both copies then choose the same value, and the clocks decide again.
A leader that has seen X before its date knows that its clock was ahead, but a revocation is one minimum per name, so it cannot refuse X and accept Y.
`credentials revoke` has no such gap.

From cluster version 8, [the controllers reserve a generation](../ordering-of-credentials.md) for each replacement. `order_replacement_after_credentials_that_its_serial_log_lacks` tests that.
