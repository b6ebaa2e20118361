# An unforced removal of access fenced a gateway that attached at the same moment

**Found by** a model, and listed as a known issue without a test. A model fixer then raced a removal against a connection on real processes: 52 of 150 runs left a fence, and none with the fix.

**Cause.** `grant remove` and `credentials revoke` checked for guests in the applied state, and then committed a command that fences unconditionally. An attach could precede it in the log.

**Fix.** From cluster version 7, the command is wrapped in `ExecuteUnlessHeld`, which repeats the check when it is applied. The handler reports the volumes if it had no effect, or tries again if their guests have left.
A refused removal does not complete its idempotency token, so a retry is not taken for a success.

**Rejected.** The leader alone would have to hold back the gateway's attaches, and wait for those that it has proposed.

**Cost.** Two more confirmations of the leadership for each command. A cluster keeps the race until its finalization.

**Test.** `keep_attachment_that_commits_before_unforced_removal`.
