# `volume verify` passed although the indexes on disk were destroyed

**Found by** two model testers, on real processes. They damaged the index files of running servers. The verification reported identical replicas and repaired nothing, and after a clean restart the volume was unavailable.

**Cause.** A digest takes the block map from memory where it is resident. Only the scrub read the index log and the manifest, once per pass.

**Fix.** Before the last digest of a comparison, which reads all table pages, each member runs the scrub's check of its metadata, and waits for any rewrite. That check covers the resident groups, and the digest then loads the others.
The damage is logged but not listed, because no block is affected, and the replicas on disk are identical when the command says so.

**Rejected.** A check at the first digest would also run every two seconds for a held first region.

**Remains.** A second model tester showed two limits, and no fix was built for them. The WAL is still unread (`find_damaged_wal_in_verification`): a checkpoint of the verified replica would not suffice, because other replicas keep the damaged batch in use.
And the wait for a rewrite has no end without free space (`end_verification_of_damaged_index_on_exhausted_disk`), where the command used to report a false success.

**Cost.** A verification reads each member's index once more. On a disk without a free byte, it waits for the rewrite of a damaged one.

**Test.** The scenario `repair_index_logs_during_verification`.
