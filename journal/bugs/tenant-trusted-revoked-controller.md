# A tenant's client trusted a revoked controller

A model tester revoked a controller. The tenant's commands still accepted its answers.

**Cause.** The client fetches the list from a route that tenants could not use, and only logged the refusal.

**Fix.** Tenants get the controllers' entries. The header that announces a change covers the same entries, so it reveals no others.

**Test.** `store_only_revoked_controllers_in_client_of_tenant`.
