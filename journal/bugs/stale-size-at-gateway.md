# A gateway kept an old size and old limits

**Found by** three model testers.

**Symptom.** After a short partition from the controllers, a gateway kept a volume's old size and limits indefinitely, and `volume export --allow-attached`
wrote a short image. Without a fault, a connection that followed a resize at once sometimes had the old size.

**Cause.** The controller sends each config once, and new connections used the gateway's copy.

**Fix.** A new connection to an attached volume asks the primary for the size. The primary does not answer while a resize is pending. After a lost connection
to the controller or a reload, the gateway requests each config until it has one. An export fails if the gateway's size is less than the controller's.

**Failed attempt.** The primary first answered with the size that it had saved. `finish_resize_after_failover` showed that this exposes a size
that the controllers have not committed.

**Second fix.** Without an answer in 2 s, the gateway still used its own copy, and a deposed primary answered with its old size. The primary now confirms its epoch
first, as for a read. After 2 s the gateway also asks the controllers, and after 10 s it refuses the connection.

**Third fix.** The second one answered no query while a resize was pending. A model tester stopped the controllers during a resize, and the available volume
refused every new connection. The primary now answers with the pending size once its record is saved (`connect_during_pending_resize_without_controllers`).
Doing that always failed `finish_resize_after_failover`, so it is limited to a primary whose connection to the leader has ended. The new test failed in 8 of 32 runs,
because it created its volume before a restarted server had registered. It now waits for that.

**Fourth fix.** The third one was a regression. A model tester wrote into the pending size, and the next attachment took the smaller, committed size from
the controllers. Now only a committed size is ever reported. The controllers commit a resize only after the primary's report, so a primary that has sequenced the
record and not reported it knows that the old size holds. It reports only after a leader's message that follows the save;
another model tester showed that a merely recent message is not enough. The test now restarts the controllers and compares the sizes.
If they failed between the report and its result, nobody else knew the size, and new connections were refused until they returned.

**Fifth fix.** The primary sees the same messages whether or not the controllers have committed the size, and a further round trip only moves that window. So from cluster version 7, a commit alone ends no resize.
The state keeps the previous size until a heartbeat shows that the primary has the committed config, and a second command then removes it. Until then the request waits, and the status has the previous size and
`pending_size_bytes`. The size in the primary's config is therefore never below one that a client of the API has seen, and the primary always reports it. The start of an import waits in the same way.

Delaying only the response was rejected: `volume show` would already have the new size, so a caller that checks it after a timeout could start a guest with the old one.

**Cost.** A resize takes 0.3 s instead of 0.04 s, and from cluster version 7 up to one heartbeat and one log entry more. Two round trips per connection, and 2 s while the volume is unavailable. If the controllers are unreachable as well, new connections are refused.

**Tests.** `connect_after_controllers_fail_during_commit_of_resize`, `show_resize_as_pending_until_the_primary_has_the_committed_size`, `get_new_size_from_primary`, `request_config_after_controller_disconnects`, `get_new_size_while_gateway_is_partitioned_from_controllers`,
`get_new_size_from_controller_*`, `report_no_stale_size_from_isolated_gateway` and `report_no_stale_size_from_deposed_primary`.
