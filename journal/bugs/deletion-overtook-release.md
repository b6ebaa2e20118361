# `volume delete` and `volume detach` were refused just after the guest had exited

**Found by** a model tester, in 3 and 1 of 30 runs on a loaded machine. It had been seen once before.

**Cause.** The gateway gives up its attachment after the client has gone. Only a rollback waited for that.

**Fix.** Both requests wait up to half the failure timeout for the attachment's end, as a rollback does.

**Regression.** The wait had no upper limit at first. With a failure timeout of 150 s, a model tester's `volume delete` failed at the client's timeout, and the leader then deleted the volume when its
guest exited. The wait now ends after 5 s at most.

**Second fix.** Half a second was too short. A gateway notices that a killed guest has exited only when it prepares its next report, every 2 s. Both requests, and a rollback, now wait until the holder has reported again.

**Cost.** A true refusal takes 1 to 3 s, and 5 s if the gateway has just stopped reporting. A release that takes longer than that is still refused.

**Third fix.** A model tester found that a group's rollback, `multi-writer off`, `grant remove` and an attach on another gateway had no such wait. Neither had a token-only attach beside a killed writer, or a gateway's revocation.
The wait now takes a list of volumes, and an update waits whenever its own validation names an attachment. A conditional detach does not wait, because the CSI driver takes its refusal for a success.

**Tests.** `wait_for_release_before_refusing_deletion_or_detach`, `wait_for_release_only_seconds_with_longest_failure_timeout`, `wait_for_release_until_the_holder_has_reported_again`.
`wait_for_release_before_refusing_end_of_multi_writer` first inspected a private function for one command, and now runs all six on real processes.
