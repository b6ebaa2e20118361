# A finished restore protected its backup forever

**Found by** a model tester.

**Symptom.** A restore that was resumed under another host name, or killed just after it had completed its volumes, left the backup `restoring`.

**Cause.** The token in the catalog depended on the host name and the socket. A repeated command refused the complete volumes before it looked at the token.

**Fix.** The token depends on the cluster's ID and the new names. A repeated restore whose volumes are all complete ends the protection, and then reports that
they exist. It also removes the token of release 0.3.0 on the same host.

**Rejected.** Reporting success for the complete volumes: a guest may have changed them since.

**Tests.** `end_the_protection_of_a_restore_from_another_host_or_after_its_completion`.
