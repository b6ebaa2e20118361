# A slow backup without a spare server throttled every burst

**Found by** a model, on four real servers. One was flagged as slow, and a member's disk was then limited to 50 operations/s. The primary role moved, but
the guest fell from 1,600 requests/s to fewer than 60 for seven seconds.

**Cause.** Guests stopped waiting for a slow backup only if another server could replace it. Otherwise the primary kept the third replica, and paced the guest
to it once the retained log reached its limit.

**Failed attempt.** The controller bypassed the backup without a replacement too. In two simulator seeds the p99 fell to 0.62 s, but the backup was evicted, and none of 19 and 20
catch-ups finished in the next two minutes, so its copy stayed incomplete. `keep_a_slow_backup_without_a_spare` failed. A link that is slower than the guest cannot hold a third replica at
the guest's rate, so one of the two must yield. Delay is within the promises, and the replica was kept.

A second model fixer found no fix either, and built nothing. The test below writes 1.2 MB/s beside a link of 0.4 MB/s. A longer retained log only postpones the pacing, and the guest would wait for that backlog after
a failure of the other backup. `keep_a_slow_backup_without_a_spare` requires the opposite result under the same fault: paced writes, and no eviction.

**Fix.** From cluster version 8, the controller also names a slow backup that must stay. When that backup would pace the guest, the primary treats it as a [kept member](../kept-members.md) that
is already replaying, and raises the replay's lag target. The pin, the backlog and the election rules are those of an absence.

| Decision | Reason |
|---|---|
| Only a backup that the controller has found slow | Under a plain overload, one backup is always the last. It would stop counting in commits for no gain |
| The lag is at most what the backup receives in 60 s | After the loss of another member, the guest waits for the replay. Half of the backlog's limit alone is 128 GiB for a full volume of 1 TiB |
| It is also below half of the volume's and the server's backlog limits | Beyond those limits the backup is evicted, which was the failed attempt |
| At the bound, the lag shrinks to zero, and grows again only after 60 s without pacing | A guest that is always faster would otherwise run at the link's rate anyway, with a third replica that is always a minute behind |
| Each raise of the lag target restarts the 30 minutes of an absence | A guest near the link's rate prolongs the replay for hours. Counted from its start, a restart of 2 s then evicted the backup |

**Remains.** A guest that stays faster than the link is still paced, as under any overload, and slightly more while the backlog shrinks. No design avoids that with three replicas.
A second failure during the replay costs up to a minute instead of half a second, and the loss of both other members loses the backlog, as during an absence.

**Tests.** `keep_write_latency_below_one_second_with_slow_backup_and_no_spare` had a write p99 of 5.7 s, and now stays below 1 s. It enables the backlog, which is the product's default but not the simulator's.
`kept_members/slow_backup.rs` has a burst, a guest that never pauses, and a restart of each member. `keep_a_slow_backup_without_a_spare` covers a cluster without backlogs.
