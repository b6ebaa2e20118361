# A rollback ran while the client of a handoff's token was reconnecting

**Found by** a model tester. The client then read older data than before, and could write.

**Cause.** The rollback checked the attachments and the holder's token, but not the destination's token.

**Fix.** The leader refuses a rollback, also of a group, while the destination has a writer. From cluster version 7, that destination becomes the holder when the source detaches.

**Cost.** None. **Test.** `refuse_commands_that_ignore_destination_before_finalization`.
