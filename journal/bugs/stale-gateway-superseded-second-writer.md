# A gateway that had missed `multi-writer on` fenced the source of a migration

**Found by** a model tester, with a gateway that was cut off from the controllers. The destination's TLS connection ended that of the source.

**Cause.** A token's connection needs no controller, so the gateway decided with a stale config.

**Fix.** Before a client ends the TLS connection of another name, the gateway asks a controller for the config's revision, and waits until it has that config.
**Rejected.** The command could wait for the gateway, but gateways acknowledge no config.

**Cost.** Such a client fails after 10 s while the controllers are unreachable. **Test.** `refuse_other_client_only_with_confirmed_config`.
