# Replicas of a lost server were never replaced

**Found by** model testers.

| How it showed | Cause | Fix |
|---|---|---|
| With a new leader every few seconds, a dead server's replicas were not rebuilt | Each leader measured `replacement_delay` from its own start | The leader commits the duration of each outage, and its successor continues from there |
| `server remove` did not end for a server that only the controllers could not reach | The primary did not evict it, and a move needed three online members | After five failure timeouts, a member that its primary still reaches counts for the move |

A wall-clock time of the outage's start was rejected, because a clock step or a power failure would end the delay.

**Cost.** During the first 30 minutes of an outage, one log entry per sixteenth of `replacement_delay`, and up to one per second under a new leader.

**Tests.** `continue_replacement_delay_across_leader_changes`, `replace_a_dead_server_across_leader_changes`,
`remove_a_server_that_only_the_controllers_cannot_reach`.
