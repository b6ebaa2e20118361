# A gateway with a name of over 64 characters got no token

**Found by** a model tester, with the name of a Kubernetes node.

**Cause.** An attach and the CSI driver checked the gateway's name by the rule for volumes.

**Fix.** Both use the rule of a grant. The check is part of a log entry's effect, so that needs cluster version 7.

**Cost.** None.

**Test.** `issue_token_to_gateway_with_long_name`.
