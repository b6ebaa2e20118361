# A forced recovery served a half-imported volume as complete

**Found by** a model tester. A backup failed during an import, which finished on the two others. After their loss, a forced recovery and `replica
export` both gave that replica's mixture of base and stream without a warning.

**Cause.** The replica cleared the import mark in its header with the first config that lacked it, although it did not have the import's last writes.

**Fix.** The header keeps the last config of an import until the replica is the primary, or votes and has every committed record. An inspection
reports the mark, the plan states it, and the volume becomes incomplete. Below cluster version 7 such a plan is refused, and `recovery resume` always
skips it.

**Rejected.** A second mark in the header: release 0.3.0 refuses a header with an unknown field. Keeping only the mark while the header's config
advances: a controller recovery reads the mark as of that config, and would call a volume incomplete that guests have used since.

**Cost.** A backup learns of an import's end up to one heartbeat later, and counts as partial until then.

**Test.** `keep_volume_incomplete_whose_survivor_lacks_end_of_import`.
