# A retry could not confirm a volume's deletion

**Found by** a model tester, as a cost of [waiting for the replicas](volume-deletion-acknowledged-before-enforcement.md).

**Symptom.** With two or more of its servers down, `volume delete --with-snapshots` can fail after 10 s. A retry reports that the volume does not exist.

**Cause.** The controllers cannot distinguish stopped servers from partitioned ones that still serve the snapshots. The deletion is stored, so the retry's lookup of the name fails.

**Fix.** The client finds the ID among the retained volumes. A deletion that states such an ID reports an unknown volume only once the replicas enforce that.

**Purges.** A purged volume left no record, so its retry reported an unknown volume at once. From cluster version 7, the state keeps the servers of the last 1,024 purged
volumes that had snapshots, and the retry waits for those. Waiting for all servers instead would turn every mistyped name into a timeout while any two servers are down.

**Tests.** `confirm_volume_deletion_on_retry_after_servers_return`, `report_a_purged_volume_as_unknown_only_once_its_servers_enforce_that`.
