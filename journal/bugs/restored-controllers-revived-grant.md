# Restored controllers revived a removed grant

**Found by** a model that read the code. On real processes, controllers that were restored from before the removal of an unused grant were refused by no server.

**Cause.** Servers detect only the loss of a config that a replica has stored, and that removal changed no config.

**Fix.** The removal publishes the volume's config again. For a wildcard, it publishes just enough configs to reach each server that has a replica.

**Cost.** Up to one config per server for each removal of a wildcard.

**Limit.** The command does not wait until the replicas have stored that config, and a purge of the volume removes the evidence.

**Test.** `refuse_controllers_that_lack_the_removal_of_an_unused_grant`.
