# A space leak and the limit on rollbacks stay

A model fixer studied these known issues and implemented no fix. None loses data, while each fix could.

| Expected failure | What a fix needs |
|---|---|
| `accept_snapshot_after_many_rollbacks` | A gap in the catalog is all that keeps the versions of a rolled-back head dead. Closing it revives those that any replica has not merged away yet, including an evicted one and the source of a clone. So it needs a new record, a confirmation by every member, and a full copy for every other replica. A higher limit would change the effect of logged records |
| `free_a_deleted_rollback_target_that_both_branches_have_overwritten` | The digests cover the live versions, and the stored hashes of table pages stand in for them. A narrower definition of liveness makes those hashes wrong, so every replica would have to merge all such regions before its next proof |

A second review found no safe shortcut. Closing only the gaps without writes would pass the test, but not help a volume that is written between its rollbacks.
The second leak, that of a damaged table page, is [fixed](damaged-table-page-leaked-space.md).

A third fixer looked, by reading, for a fix in which each replica closes gaps on its own. Merging all regions first is not enough: a clone of a snapshot on a dropped branch keeps that branch's versions in its source's table for as long as
it exists, and a closed gap would show them to the head. A local list of the dead stamps would hide them, but the manifest would have to store it, and 0.3.0 refuses a manifest with an unknown field. No server knows the cluster version, so
none could tell when that is allowed. Punching only the rollback target's unread blocks fails too: rebuilds and proofs read every live version, and would take them for damage.

**Cost.** None. A clone starts without gaps, and deleting the side branch frees the rollback target.
