# `undo-rollback` was refused after a controller recovery

**Found by** a model tester, with a current directory.

**Cause.** The recovery copied the snapshots, but not which of them precedes the last rollback.

**Fix.** It copies that if the directory has the volume's latest config, without a pending operation.

**Cost.** None.

**Test.** `keep_undo_of_last_rollback_only_from_directory_with_latest_config`.
