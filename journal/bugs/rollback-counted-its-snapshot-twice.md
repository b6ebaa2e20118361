# A running rollback counted its hidden snapshot twice

**Found by** a model tester: `tenant list` showed 9 snapshots with a quota of 8.

**Cause.** A reversible rollback has two operations. During the second, its command is still pending and its hidden snapshot is registered, and the usage counted both.

**Fix.** From cluster version 7, a pending command counts only until that second operation starts. The usage also decides which log entries the quota refuses, so earlier versions keep it.

**Cost.** None.

**Test.** `count_the_hidden_snapshot_of_a_running_rollback_once`.
