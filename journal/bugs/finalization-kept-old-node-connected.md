# A node of the old release kept working after the finalization

**Found by** a model tester. An idle gateway of 0.3.0 had stalled, so the finalization ignored it. It then attached volumes while `status` listed it as refused, and served a revoked client. A removed server did the same after `server activate`.

**Cause.** The version was checked only in the handshake, and 0.3.0 ignores the message that announces a new one.

**Fix.** When the version rises, the leader closes each connection whose peer lacks it. It also checks a connection whose handshake has preceded that.

**Cost.** None.

**Test.** `refuse_old_node_that_is_connected_at_the_finalization`.
