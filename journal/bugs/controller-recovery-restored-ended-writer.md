# A controller recovery restored an ended token and a fenced attachment

**Found by** a model tester. Both backups had missed a `volume attach`, and the primary restarted or was lost with the controllers. The former guest
then overwrote its successor.

**Cause.** Two equal configs counted as current, although the end of an attachment is acknowledged once the primary alone has it. The kept directory
was compared only by its attachment, not by its token.

**Fix.** An attachment is kept only if the primary has kept running, or the witnesses prove the directory current, by the rule of the controllers'
lock. The token comes from the newest config.

**Rejected.** Trusting a restarted primary's header: it is written without a flush. Logging each end before it is acknowledged: a forced attach would
then wait for the backups.

**Cost.** Without a current directory, a guest whose primary has restarted or is absent gets EIO, even if both backups have kept running.

**Test.** `restore_no_attachment_whose_end_only_the_primary_knew`, `restore_no_token_that_the_directory_has_replaced`,
`keep_holder_that_the_primary_or_a_current_directory_proves`.
