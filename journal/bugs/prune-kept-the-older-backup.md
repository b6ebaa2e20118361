# `prune --keep-last` kept the older of two overlapping backups

**Found by** a model tester.

**Symptom.** A backup whose catalog entry was delayed counted as the latest, so the one with the later snapshot was deleted.

**Cause.** Retention, the choice of a base and the removal of superseded entries used the order of the entries. A command takes its snapshot before it adds its
entry.

**Fix.** The catalog is sorted whenever it is read or written: each series by its snapshot IDs. Bases and superseded entries compare those too. No field is
added, because release 0.3.0 would drop it.

**Rejected.** Inserting an entry at the right position leaves existing catalogs in the wrong order. Times alone depend on the leaders' clocks.

**Tests.** `order_overlapping_backups_by_their_snapshots`.
