# Locked or emptied controllers raised no alert

**Found by** a model tester, on the metrics of both states.

**Symptom.** `status` said `unavailable`, but there was a leader, and it counted no unavailable volume. A firing `TervolNoControllerLeader` resolved.

**Cause.** No metric showed a leader that is locked, lacks volumes, or waits for its witnesses.

**Fix.** `tervol_controller_is_waiting_for_servers`, and the alert `TervolControllersWaiting`.

**Tests.** `lock_restored_controllers_that_lack_a_grant_removal_and_a_purge` checks the metric, and `monitoring/alerts-test.yml` the rule.
