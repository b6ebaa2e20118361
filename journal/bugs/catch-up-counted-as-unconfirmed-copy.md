# After a rolling restart, two intact members could not outvote a third

**Found by** a model, as an expected failure of the simulator. It was a regression from [the protection of outvoted replicas](copy-outvoted-intact-replica.md).

**Cause.** The controllers did not know whether a second member had confirmed what a session copied, so each earlier catch-up counted as a possible copy.

**Fix.** The primary tags a proof if two members have answered each of its digests. The leader marks the replica as independent if that covers all its data, or all changes of
a replica that was independent before. A witness that may be a copy counts only if the volume has no third source.

**Rejected, without being built.** A new field or command would stop controllers of earlier builds during a rolling upgrade. The tag is therefore part of the proof's digest, which they only display.

**Cost.** A tagged proof shows 24 bytes of its digest. The replicas still compare all 32.

**Remains.** The earlier rule still applies to a replica after a session under an earlier build, without a witness, or resumed from another, until a proof of all its data. Nothing shows that such a copy was confirmed.
An unwitnessed catch-up is overlooked if it completes without a promotion and the next session has a witness.

**Tests.** The simulator's `outvote_wrong_backup_after_rolling_restart`, and the controller's `decide_dispute_only_if_all_data_of_majority_was_witnessed`.
`outvote_wrong_backup_after_unwitnessed_catch_up` is an expected failure. No fix of that case was attempted.
