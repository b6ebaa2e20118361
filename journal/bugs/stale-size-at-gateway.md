# A gateway kept an old size and old limits

**Found by** three model testers.

**Symptom.** After a short partition from the controllers, a gateway kept a volume's old size and limits indefinitely, and `volume export --allow-attached`
wrote a short image. Without a fault, a connection that followed a resize at once sometimes had the old size.

**Cause.** The controller sends each config once, and new connections used the gateway's copy.

**Fix.** A new connection to an attached volume asks the primary for the size. The primary does not answer while a resize is pending. After a lost connection
to the controller or a reload, the gateway requests each config until it has one. An export fails if the gateway's size is less than the controller's.

**Failed attempt.** The primary first answered with the size that it had saved. `finish_resize_after_failover` showed that this exposes a size
that the controllers have not committed.

**Cost.** One round trip per connection, and up to 2 s while the primary does not answer. The gateway then uses its own copy, which can be old only if it reaches
neither the primary nor the controllers' leader.

**Tests.** `get_new_size_from_primary`, `request_config_after_controller_disconnects` and `get_new_size_while_gateway_is_partitioned_from_controllers`.
