# A retry cannot confirm a volume's deletion (open)

**Found by** a model tester, as a cost of [waiting for the replicas](volume-deletion-acknowledged-before-enforcement.md).

**Symptom.** With two or more of its servers down, `volume delete --with-snapshots` can fail after 10 s. A retry reports that the volume does not exist.

**Cause.** The controllers cannot distinguish stopped servers from partitioned ones that still serve the snapshots. The deletion is stored, so the retry's lookup of the name fails.

**Attempts.** None. Acknowledging the first command would restore the earlier bug. The retry would have to find the deleted volume and wait again.

**Cost.** The CLI cannot confirm that the deletion is enforced.

**Test.** `confirm_volume_deletion_on_retry_after_servers_return`, an expected failure.
