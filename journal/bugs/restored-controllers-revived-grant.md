# Restored controllers revived a removed grant

**Found by** a model that read the code. On real processes, controllers that were restored from before the removal of an unused grant were refused by no server.

**Cause.** Servers detect only the loss of a config that a replica has stored, and that removal changed no config.

**Fix.** The removal publishes the volume's config again. For a wildcard, it publishes just enough configs to reach each server that has a replica.

**Cost.** Up to one config per server for each removal of a wildcard.

**Second fix.** The command succeeded although no replica had that config. It now waits until fewer than two members of each volume lack it, and one has it
(`fail_removal_of_unused_grant_that_two_members_have_not_received`). That takes a heartbeat, and fails after 10 s while such a volume is unavailable.

**Limit.** A heartbeat shows that the config is applied, and its WAL entry may still be in flight. A purge of the volume removes the evidence.
A lost purge, added grant or server mode stays undetected, as the manual says: no replica stores them. No fix was attempted. No promise is broken: the first release excluded
all changes that two restored controllers lose (X6), and detection was promised only for those that a replica stores (X40).

**Test.** `refuse_controllers_that_lack_the_removal_of_an_unused_grant`.

**Later.** [The lock and the new recovery rules](../controller-authority.md) replace this fix, and close its open cases.
