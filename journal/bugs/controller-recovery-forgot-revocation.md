# A controller recovery readmitted revoked credentials

**Found by** a model tester. After a recovery from an older directory, a revoked admin purged a volume, although every server had stored the
revocation.

**Cause.** Revocations came only from the kept directory.

**Fix.** Each inventory carries the revocations that its server enforces. The leader commits the missing ones before that inventory, with the existing
command.

**Cost.** Empty controllers still accept revoked credentials until the first server reports. They have no volume until then.

A late server's inventory can commit such a revocation at any time. That is intended: a server stores only revocations that a leader has committed, and those are permanent.

**Test.** `restore_revocation_that_only_servers_have`.
