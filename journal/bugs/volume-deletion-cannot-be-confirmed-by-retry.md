# A retry could not confirm a volume's deletion

**Found by** a model tester, as a cost of [waiting for the replicas](volume-deletion-acknowledged-before-enforcement.md).

**Symptom.** With two or more of its servers down, `volume delete --with-snapshots` can fail after 10 s. A retry reports that the volume does not exist.

**Cause.** The controllers cannot distinguish stopped servers from partitioned ones that still serve the snapshots. The deletion is stored, so the retry's lookup of the name fails.

**Fix.** The client finds the ID among the retained volumes. A deletion that states such an ID reports an unknown volume only once the replicas enforce that.

**Limit.** A purged volume leaves no record. Waiting for all servers instead would turn every mistyped name into a timeout while any two servers are down.

**Test.** `confirm_volume_deletion_on_retry_after_servers_return`.
