# Two space leaks and the limit on rollbacks stay

A model fixer studied these three known issues and implemented no fix. None loses data, while each fix could.

| Expected failure | What a fix needs |
|---|---|
| `accept_snapshot_after_many_rollbacks` | A gap in the catalog is all that keeps the versions of a rolled-back head dead. Closing it revives those that any replica has not merged away yet, including an evicted one and the source of a clone. So it needs a new record, a confirmation by every member, and a full copy for every other replica. A higher limit would change the effect of logged records |
| `free_a_deleted_rollback_target_that_both_branches_have_overwritten` | The digests cover the live versions, and the stored hashes of table pages stand in for them. A narrower definition of liveness makes those hashes wrong, so every replica would have to merge all such regions before its next proof |
| `free_the_slots_of_a_damaged_table_page_after_its_repair` | Only the damaged page named its slots. Finding them takes a scan of all other pages, deltas and pending records beside running merges. One page that the scan misses would free live data |

A second review found no safe shortcut. Closing only the gaps without writes would pass the test, but not help a volume that is written between its rollbacks.
The allocator does not list used slots, so nothing but that scan can find the leaked ones.

**Cost.** None. A clone starts without gaps, deleting the side branch frees the rollback target, and moving the replica frees the slots.
