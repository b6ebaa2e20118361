# The grant of a deleted volume could not be removed

**Found by** a model tester. `grant remove` said that there was no such grant, and `volume restore` brought it back.

**Cause.** The deletion's record keeps the gateways, and the removal ignored it.

**Fix.** The removal of a name also applies to the deleted volumes of that name.

**Cost.** A new command in the Raft log, which earlier builds cannot decode. The request fails until a majority of the controllers is upgraded.

**Second fix.** A model tester showed that the grant still returned if a recovery had yet to reconstruct the volume, or if the controllers were restored. The removal now
covers the kept directory's records, and publishes the volume's config. It does not wait for the replicas of a deleted volume.

**Tests.** `remove_grant_of_deleted_volume`, `remove_grant_of_deleted_volume_before_its_reconstruction` and `publish_config_of_deleted_volume_after_grant_removal`.
