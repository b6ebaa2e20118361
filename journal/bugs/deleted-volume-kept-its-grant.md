# The grant of a deleted volume could not be removed

**Found by** a model tester. `grant remove` said that there was no such grant, and `volume restore` brought it back.

**Cause.** The deletion's record keeps the gateways, and the removal ignored it.

**Fix.** The removal of a name also applies to the deleted volumes of that name.

**Cost.** A new command in the Raft log, which earlier builds cannot decode. The request fails until a majority of the controllers is upgraded.

**Test.** `remove_grant_of_deleted_volume`.
