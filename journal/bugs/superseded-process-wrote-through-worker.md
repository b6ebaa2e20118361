# A superseded process became writable through a forked worker

**Found by** a model tester. The process was read-only, as promised. Its new worker was writable, and while that was connected, the process overwrote its successor's block.

**Cause.** The worker's history lacked its parent's lost connections, and its admission recorded the parent too. A client was exempt from the check if either process was recorded,
so a superseded worker could also return through its parent.

**Fix.** The history has the parent's lost connections, and each of the two processes is exempt only if it is recorded itself. A worker also inherits its parent's restriction from an upgrade.

**Cost.** The workers of a superseded process are read-only, even if they resend nothing.

**Test.** `admit_no_superseded_process_through_its_parent_or_worker`.
