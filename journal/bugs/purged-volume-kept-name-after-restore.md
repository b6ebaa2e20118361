# After a restore, a purged volume took the name of a live one

**Found by** a model tester, once. It repeats if a volume is purged and its name reused on other servers, the controllers are restored from before that and run for a while, and a controller
recovery follows. The purged volume was `unconfirmed` under the name, and the live one became `recovered-ID`.

**Cause.** The highest revision decides who had a name last. The restored controllers had created empty replicas of the purged volume, and had raised its revision in their own timeline.

**Fix.** A volume ranks last if no reported replica is complete or has a record, and at most one member's server has yet to report.

That was not enough if its servers had missed the purge. A model tester showed that the [random gap](restored-controllers-reused-ids.md) then decided the name. A name from a timeline that the kept
directory lacks now outranks those of its own timelines. Without a restore, that equals the order of the revisions.

Without that directory nothing orders the two timelines, so neither volume gets the name, also if one is confirmed later. The revisions still decide if the kept
directory has deleted the lower one, or if the lower one has a single replica and precedes the other's creation. That second case is the usual remainder of a purge.
It can only be wrong after a restore, with two replicas of the later volume absent.

A model tester also restored a copy of running controllers. Their timeline continued after the copy, and counted as known. The import now has the last revision of each timeline.

**Cost.** Every leader has its own timeline, so a name can be withheld without any restore: if two replicas have missed a deletion, and no directory orders the volumes.
Two earlier test cases expected an owner from such evidence, and now expect none. A recovered state has snapshot version 6.

**Tests.** `give_no_name_to_purged_volume_without_restored_directory`, `give_reused_name_to_no_volume_after_restore_and_recovery`,
`give_name_to_volume_from_lost_end_of_known_timeline`, `give_name_to_volume_with_data_despite_later_revision_of_purged_one` and `give_name_to_volume_of_lost_timeline`.
