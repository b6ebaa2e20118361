# A reload counted a returned connection as lost

**Found by** a model, as a cost of [an earlier fix](writer-released-with-second-connection-lost.md).

**Symptom.** A process lost two connections, and the gateway reloaded between their returns. After both had closed, the process held the volume until it exited.

**Cause.** The successor did not know which inherited connections had sent a request, so each counted as lost until its next one.

**Fix.** The predecessor passes that on, in a field after the state of format 4. Earlier versions ignore it.

**Cost.** None.

**Tests.** `release_volume_after_reload_between_two_reconnections` and `keep_volume_for_second_lost_connection_across_reload`.
