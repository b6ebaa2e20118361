# A leader's crash lost a rotation

A model tester killed the leader just after the first command with new credentials. The old ones stayed valid.

**Cause.** The leader kept the implied revocation in memory until its next poll.

**Fix.** It commits the revocation before it answers.

**Test.** `revoke_replaced_credentials_before_first_response`.
