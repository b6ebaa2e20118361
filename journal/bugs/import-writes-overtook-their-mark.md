# A replica that had missed the config of an import counted as complete

**Found by** a model tester. A backup was cut off from the controllers, but still replicated, and an incremental `snapshot import` or a resumed `backup restore` stopped halfway.

**Symptom.** `replica export` gave 34 old and 30 new regions without a warning. After a forced recovery from that backup, or a controller recovery without the primary's server, the volume was `healthy` with that mixture.

**Cause.** The mark of an import travels in the config, and its writes in the log. Nothing ordered the two. A backup that missed the start had no mark. One that missed the attachment of a resumed restore had the mark,
but an attachment after the stored config counts as a guest's, and so as the end of the import.

**Fix.** No replica gets an import's writes before the config that explains them.

| Replica | Rule |
|---|---|
| A member, or a learner with a session | The start of an import with a base succeeds only once all have its config. Any other import has had the mark since the volume's creation |
| One whose config has the mark | It appends no attachment record beyond that config. It asks for the record again with its next config, or is evicted for its lack of progress |
| A former backup that may rejoin | It gets no records during an import. The start cannot wait for it, because its server may be down |

| Rejected without being built | Reason |
|---|---|
| A record or a message that carries the mark | Servers of 0.3.0 cannot decode it, so a cluster would be unprotected until its finalization |
| Trust the mark despite a later attachment | A backup that has missed the end would make a volume incomplete that guests have used since |
| Let the leader delay the attachment | A link can fail between its check and the delivery |

**Cost.** An incremental import starts up to one heartbeat later, and fails while a member is cut off from the controllers. A backup that is evicted during an import needs a catch-up.
If both backups have missed the end of an import, which has then timed out, a guest waits until one reaches the controllers.

**Tests.** `start_no_import_whose_mark_the_backups_lack`, and in the simulator `keep_volume_incomplete_whose_survivor_has_missed_config_of_resumed_import`,
`keep_backup_that_gets_config_of_resumed_import_late` and `send_no_write_of_import_to_former_backup_without_its_mark`.
