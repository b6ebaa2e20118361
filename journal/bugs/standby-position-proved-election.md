# A standby's position proved an election that lost a saved write

**Found by** a model tester, on release 0.3.0.

**How it showed.** A handoff's destination read once and was paused. The handoff completed, and the source saved another write. The primary and the source crashed, and the only
other holder of that write lost the end of its log. The backups elected one of themselves at once, instead of waiting for the primary.

**Cause.** The destination reported the position of its read as a standby under its new generation. The leader takes the holder's position to follow the writes of all earlier attachments.

**Fix.** A gateway reports a position only after a reply to its stream as the holder. After a reload, one that has taken over needs a new reply, so the saved state has no new field.

**Cost.** After a takeover, such an election waits for all in-sync replicas until the gateway has answered a request.

**Test.** `prove_no_election_with_position_of_standby`.
