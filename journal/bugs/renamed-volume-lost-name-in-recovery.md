# A renamed volume lost its name to one stale replica

**Found by** a model tester, before any release. One server missed the purge of `db`, another volume was restored as `db` under a later leader, and a recovery gave the name to neither.

**Cause.** The [exception for a single replica](purged-volume-kept-name-after-restore.md) covered only a successor that was created later.

**Fix.** It covers every successor once all registered servers have reported.

**Failed attempt.** Without that condition, a volume whose other replicas had yet to report lost its claim (`withhold_ambiguous_name_from_volume_that_is_confirmed_later`).

**Cost.** As with the first exception, the revisions can choose the wrong volume after a restore, if two replicas of the other are absent.

**Test.** `give_name_to_renamed_volume_despite_one_replica_from_an_earlier_timeline`.
