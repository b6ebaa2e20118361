# A change of the leader locked volumes, which then did not fail over

**Found by** two model testers, on release 0.3.0.

**How it showed.** After a partition or pause of the controllers, a rolling restart, or the joint failure of the leader and a primary, a volume with a rebuild or a move waited
for its dead servers: "the restarted controllers wait for server-1". No majority had restarted.

**Cause.** A new leader decided once, before its first entry, whether the start was cold. A peer counted as locked if its cached report was older than 1 s, preceded
its restart, or named a revision that the leader had yet to apply.

**Fix.** The leader decides after its first entry is applied. It leads as soon as a majority is unlocked, and locks the volumes once answers from after that entry rule out
such a majority, or after five failure timeouts.

**Rejected.** Removing the locks when a majority becomes unlocked: that also happens after a real cold start. Waiting for a majority of answers: the leader and one restarted follower are one.

**Cost.** One more log entry at a cold start. A leader whose majority depends on a dead peer starts 5 s later.

**Tests.** `lock_no_volume_while_a_silent_peer_may_be_unlocked`, `lock_volumes_after_locked_answers_or_the_timeout`.
