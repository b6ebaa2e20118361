# After a restore, a purged volume took the name of a live one

**Found by** a model tester, once. It repeats if a volume is purged and its name reused on other servers, the controllers are restored from before that and run for a while, and a controller
recovery follows. The purged volume was `unconfirmed` under the name, and the live one became `recovered-ID`.

**Cause.** The highest revision decides who had a name last. The restored controllers had created empty replicas of the purged volume, and had raised its revision in their own timeline.

**Fix.** A volume ranks last if no reported replica is complete or has a record, and at most one member's server has yet to report.

That was not enough if its servers had missed the purge. A model tester showed that the [random gap](restored-controllers-reused-ids.md) then decided the name. A name from a timeline that the kept
directory lacks now outranks those of its own timelines. Without a restore, that equals the order of the revisions.

**Cost.** None.

**Limit.** Without the restored controllers' directory, nothing orders the two timelines.

**Tests.** `give_name_to_volume_with_data_despite_later_revision_of_purged_one` and `give_name_to_volume_of_lost_timeline`.
