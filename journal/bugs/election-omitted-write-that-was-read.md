# An election omitted a write that a guest had read

**Found by** simulator seed 81048943 at commit 7eac75a4, as "saved write lost". The primary crashed and returned on a copy of its disk that was a few milliseconds old,
and the other holder of the last write was paused. The election relied on [the gateway's last saved position](../outages.md#proofs).

**That seed lost nothing.** The gateway had ended the stream before the acknowledgment arrived, discarded it, and kept the write for resending. The checker counted
an acknowledgment when the primary sent it.

**The bug beside it.** Reads do not wait for overlapping writes. A read could return a write whose own reply was lost, and only replies to writes advanced the position.
After the same faults, a later read could return the old block. A standby's reads had the same gap.

**Fix.** Every reply carries the primary's saved LSN, and the gateway reports the highest. The proof does not apply beside a standby. A guest that only reads now also ends the wait.

**The checker** still counts from the sending. An election may omit writes only if a gateway has reported its position and a restarted voter's disk was replaced or corrupted,
and then only those after the last reply that a gateway has accepted.

**Tests.** `wait_for_write_that_guest_has_read` with the mutation `IgnorePositionOfRead`, `resend_write_whose_reply_was_lost` and `resume_with_position_of_reading_gateway`.
