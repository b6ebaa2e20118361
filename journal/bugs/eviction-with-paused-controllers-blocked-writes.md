# An eviction that was sent to paused controllers blocked I/O later

**Found by** a model tester, on real processes. All controllers were paused. One backup paused for 3 s and recovered, and the other was then killed.
No read completed, although two members ran.

**Cause.** The [first fix](eviction-without-controllers-blocked-writes.md) held back an eviction only after the connection to the leader had ended.
A paused process keeps its connections.

**Fix.** A primary plans an eviction only if a leader has sent it a config or answered its ping within the last 0.4 s. It pings the leader as soon as a backup is late, so
the answer precedes the failure timeout. The attempt that had failed before pinged only once the eviction was due.

**First attempt.** Any message counted. Another model tester then showed the same hang with empty or restored controllers, which answered pings but ignored proposals.
A leader now answers only the servers that it accepts.

**Cost.** An eviction for another cause than silence waits for one round trip and one timer tick. A primary that can send to the leader but not receive from it
evicts no one. It could not have received the config for a rebuild either.

**Remains.** Controllers that stop or lose their quorum between their answer and the commit leave the proposal open until they return. So does a leader that has yet to notice the loss of its quorum.
The primary cannot tell that from a commit
whose config was lost. After such a commit the other backup can be elected alone, so a write that it lacks must not be acknowledged.
A further round of messages would only move that moment: controllers that stop just after the commit leave an evicted backup, which cannot rejoin without them either.
[No protocol can count that backup](../rejoin.md#a-pending-eviction-cannot-count).

**Tests.** The scenarios `count_recovered_backup_while_controllers_are_paused` and `count_recovered_backup_while_controllers_are_empty`, and the fault test `count_a_recovered_backup_while_the_controllers_are_paused`.
`ignore_probe_reply_from_evicted_backup` now cuts the path from the controllers at the proposal instead of before it, and still detects its mutation.
