# An eviction that no controller could commit blocked writes later

**Found by** a model tester, on real processes. Without a controller quorum, one backup paused for 1.5 s and recovered. When the other was killed ten seconds later,
no write completed.

**Cause.** The primary proposed to evict the first backup. Only a newer config ends a proposal, so each commit needed the second backup from then on.

**Fix.** After its connection to the leader has ended, a primary plans no eviction until a leader answers its ping. A leader without a quorum closes its connections.

**Failed attempt.** Requiring an answer before every eviction delayed each one, and prevented it when only the path from the controllers was cut. Two scenarios failed.

[Paused controllers](eviction-with-paused-controllers-blocked-writes.md), whose connections stay open, needed a second fix.

**Cost.** After a change of leader, an eviction waits for that leader's first answer.

**Test.** The simulator's `count_recovered_backup_without_controllers`.
