# An upgraded follower reconstructed other volumes than its leader

**Found by** a model tester, before any release. A follower ran the previous release during `recovery start`. After its upgrade it led, and served a deleted volume as `db`.

**Cause.** [A fix](purged-volume-kept-name-after-restore.md) had added a field to `ImportSettings`. The follower stored that entry without it.

**Fix.** The field is a command of its own, which an earlier build cannot store.

**Cost.** None.

**Test.** `reach_same_state_from_import_that_previous_release_has_stored`.
