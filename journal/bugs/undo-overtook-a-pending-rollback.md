# `undo-rollback` undid an earlier rollback

**Found by** a model tester.

**Symptom.** During a delayed rollback, the undo reported success, and gave the volume its content from before the previous one.

**Cause.** The client chose the hidden snapshot, and the request then waited behind the pending rollback without another check.

**Fix.** No retained snapshot is listed as that of the last rollback while one is pending. A request for that snapshot is refused if another rollback ends
first.

**Tests.** `undo_no_earlier_rollback_behind_a_pending_one`.
