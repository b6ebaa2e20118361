# `tervol status` and the web page made false or incomplete statements

**Found by** a model tester. The wait for a server in maintenance was given as the replacement delay. A blocked rebuild undercounted the offline
servers. An outage lasted "0s" after a change of the leader. A verdict ended after its colon. Events of deleted volumes linked to "Not found", and
their replicas were counted without a note. The title and the row of a volume ignored its offline gateway, and narrow tables had figures without
labels.

**Cause.** Each sentence was built from a part of the state that decides the matter.

**Fix.** The summary has the extended delay and the outage that earlier leaders have recorded, as a lower bound. A placement counts an offline server
as offline, whatever else excludes it. The page names the other facts.

A new leader also showed no offline gateway for its first 6 s, because it cannot tell one from a gateway that has yet to report. From cluster version 7, the leader
records the offline holders, and its successor shows those until they report (`keep_warning_of_offline_gateway_across_leaders`).

**Cost.** One log entry per change of that list.

**Test.** `state_the_wait_for_a_server_in_maintenance`, `keep_duration_of_outage_across_leaders`, `count_every_offline_server_of_a_blocked_rebuild`,
`name_the_cause_of_reduced_redundancy_with_three_replicas`, `explain_replicas_and_link_no_event_of_deleted_volume`,
`show_offline_gateway_in_title_and_row`.
