# "Safe to stop" while the remaining replicas could not reach each other

**Found by** a model tester. With the link between two backups cut, `server maintenance` on the primary's server returned after
0.25 s, and writes hung once that server stopped.

**Cause.** A member counted unless its primary had reported it unreachable, and the new primary had not reported yet.

**Fix.** No server of a volume is safe to stop for two failure timeouts after its election. That covers the detection of a silent
backup and one heartbeat. A positive report from the primary would be exact, but primaries report only problems.

**Cost.** A maintenance that moves a primary takes 2 s longer. **Test.** `wait_for_the_first_report_of_a_new_primary_before_a_stop`.
