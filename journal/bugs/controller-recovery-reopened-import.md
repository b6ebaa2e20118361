# A controller recovery marked a finished restore as incomplete

**Found by** a model tester.

**How it showed.** `backup restore` succeeded just as the volume's three servers stopped. After a recovery from a current directory, the volume was an incomplete import for good.

**Cause.** The replicas' headers had precedence over the directory's later record, and the command did not wait for any replica.

**Fix.** For a confirmed volume, the directory's end counts if it follows the headers in one history. An accepted replica may lack the import's writes, so it keeps its mark. The end of an import
also waits until the primary has it, for a recovery without a directory.
A second model tester left the primary's server out of that recovery, while the backups were cut off from the controllers. The volume was incomplete for good. The end now also waits until two members have it.

**Cost.** An import ends one heartbeat later, and reports a timeout if its volume is unavailable by then. A model tester found that a restore then called itself incomplete;
it now states that its volumes are complete. No test covers that message.

**Tests.** `keep_end_of_import_that_only_the_directory_has` and `confirm_no_end_of_import_that_only_the_primary_has`.
