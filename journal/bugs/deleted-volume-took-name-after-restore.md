# A deleted volume took its successor's name in a controller recovery

**Found by** a model tester, as a regression that was never released.

**Symptom.** `db` was deleted while its servers were offline, and created again. The controllers briefly ran from an older copy. After a recovery with the newest directory, `db` had the deleted volume's data.

**Cause.** A name from a timeline that the kept directory lacks [always ranked higher](purged-volume-kept-name-after-restore.md). That timeline can also belong to the restored controllers.

**Fix.** If the directory retains a deleted volume with that name, only the revisions decide. That applies to all volumes with the name, so that a later restoration still wins.

**Cost.** If the kept directory is a restored one and retains such a volume, the order of the two timelines is unknown again, and neither volume gets the name.

**Test.** `rank_by_revision_if_survivor_has_deleted_a_volume_with_the_name`.
