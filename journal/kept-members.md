# An absent backup stays a member

## Problem

A backup that was away for 2 s was evicted, and read all its blocks before it counted again: ten hours for a full disk at the measured 280 MB/s. Its volumes had two replicas for all that time.
A, B and C are the primary, the other backup and the absent one.

## Options

| Option | Verdict |
|---|---|
| Evict, and skip the read of the old blocks | Withdrawn, because it [kept old damage](bugs/returning-replica-kept-old-damage.md) in a replica that was reported as in sync |
| Keep C, and send the blocks whose stamps have changed | The same shortcut. C merges two lanes and is no prefix of the log meanwhile, so it is a rebuilding replica |
| Keep C, and replay the log | Alone, it blocks elections: a set of three needs two reports, so the loss of A left the volume unavailable in a prototype |
| The same, with B pinned, and a read of all blocks afterwards (chosen) | B's report alone elects it, as in a set of two |

## The pin

| Decision | Reason |
|---|---|
| The record names B's session and boot | The prototype named only the session. B can return from an undetected rollback, and get late copies of the pin record and of earlier appends. It then claims the pin without a saved write: `ignore_pin_after_undetected_rollback` loses one under `AcceptPinOfEarlierBoot` |
| A restarted B is pinned again | Its acknowledgments carry its boot, so that costs one record. Otherwise the loss of A would wait for C for the rest of the absence |
| The pin counts only in the next epoch | The controller has no record of the last elected epoch. An epoch ends only once it has had a primary, and recoveries jump further, so B can decide that alone |
| A logs a release when B leaves the config, and a rejoin needs that record | A rejoin has no reset, so B would otherwise return as a member that still claims the pin |
| B must be responsive when it is pinned | If both backups fail together, a pin would cause the eviction of the one that returns last |
| A failed B is evicted after C's replay | An election would end the pin too, and keep B. That is not built |

The model has the pin with six rules. Removing any of five gives a counterexample by search. That of the pinned probe has 25 steps and four replicas, so its test runs that one execution.

| Configuration | States | In the test suite |
|---|--:|---|
| `pin-disk-loss` | 620,374 | Yes |
| `pin-failover` | 1,679,308 | Yes |
| `pin-repeated-failover` | 2,116,931 | No |
| `pin-twice` | 3,226,686 | No |
| `pin-eviction` | 4,601,370 | No |
| `pin-promotion` | 37,227,805 | No |

**A crash of both A and B** leaves no process that knows what was saved, so the election needs C, a clean stop of both, the gateway's report or `recovery resume`.
A pin on B's disk would not help, because that disk may have lost the end of its log. Both backlogs end with their processes, so C is then evicted.

**A missed rule.** An election for a primary that its backups cannot reach needed the suspicion of every backup, and an offline C sends none. The existing process test
`fail_over_when_only_the_backup_reaches_the_learner` timed out. The controller now ignores a kept member whose server is offline. Other rules that count `members` may have the same flaw.

## The backlog

| Decision | Reason |
|---|---|
| One unlinked file per shard, with frames of all volumes | A file per volume takes 3,000 descriptors on a full shard. Dead ranges are reused or punched in the background |
| A record stays in memory until its frame is written | The existing budget then bounds the memory, also if the disk is slow |
| Frames shrink to a sixteenth while memory is short | 3,000 volumes would otherwise hold 3 GB of partial frames |
| Frames are written with the priority of a guest, and read as bulk transfers | The guests' memory waits for a write. A read can wait for the guests |
| B writes a backlog whenever it is pinned | Wrong first design: only if it has everything that C lacks. After an election the floors of the two logs differ by a few records, so the new backup would have kept nothing |

**When an absence starts.** Waiting for the failure timeout lets a fast guest fill the volume's memory first. In `delay_no_request_during_restart`, a request waited for 453 ms.
A disconnect with more than one frame of lag now starts the absence, and so does a late server with half of the volume's memory. No request of that scenario waits for 50 ms.
Starting at every late reply was rejected, because busy servers are often late, and a pin ends the tolerance of one slow backup.

## The replay

The replay is the ordinary stream of appends, so no new message or check exists for it. Its lag target starts a quarter and one window above the lag, and falls by a quarter of each acknowledged byte.
Above the target, the guest gets half of what C acknowledges, and the replay is not paced.

**Wrong guess:** the replay first ended once everything was sent. A guest that outran C kept the lag at a backup's usual target, which exceeds the log lane's window, so it never ended (`slow_guest_that_outruns_replay`).
Worse, it could end while C's next record was only in the backlog, and C then got no further record (one of 400 seeds). It now ends at the commit LSN of the moment when C first lags no more than any backup may, and the later records stay in memory.

## Second events

`kept_members/second_events.rs` adds one event to an absence or a replay. None lost a write by itself, but these rules had assumed that a member is nearly current and verified, or that a failed one leaves at once:

| Flaw | Rule now | Rejected |
|---|---|---|
| After the loss of A and B, C was reported as in sync. `recovery resume` accepted it, and the plan named only the last writes | The leader stores in the log that a serving primary keeps C, and clears that after the replay | Using the primary's last report: it ends with the leader, and a power loss ends both |
| If C returned empty while B restarted, A evicted both | A evicts only C, because B has acknowledged every committed record | The same after B's election without further rules: A has no record of that epoch, so the set of B and A could elect a member without a committed record. See below |
| A retiring member that failed, and a retained replica, were deleted beside unverified members | The former becomes a learner, and the leader releases the latter once three members are verified | |

**Wrong guess:** that the limits of an absence cost the last backup its seat. They detach it, but it lacks no committed record, so its first acknowledgment attaches it again.

### A member that keeps failing moves

A server that fails again before each verification ends must be replaced, also while it is online. Treating its member as lost did not do that: the set still had three members,
so the proven learner was never promoted. Its session timed out every 20 s (14 sessions in 300 s), a second spare got a copy, and the next restart of the healthy backup evicted that one.
The replacement is now a move, which allows a fourth member, and which ends if the verification ends first.

### The former primary stays

If A failed and C needed a rebuild, the elected B evicted both, and the guest waited for a whole read although A returned.

| Option | Verdict |
|---|---|
| Delay the eviction | Rejected [as before](second-faults.md): it covers no reboot |
| Store the least electable position with the proposal | A new field in the config, which a controller recovery must also honor |
| Deduce from the pin that A has every committed record (chosen) | No message or format changes |

While C is kept, a commit needs A and B anyway. Only between C's return to the quorum and B's receipt of the release could B and C commit without A's flush, so a pin now requires that flush too.
If B knows that the pin record is committed, A has also flushed all earlier records. B's first commit ends that knowledge. The model has both rules, and loses a write without either.

| Configuration | States |
|---|--:|
| `pin-former-primary` | 22,077,128 |
| `rollback` | 538,197 |
| `pin-rollback` | 14,438,563 |

The last two add an undetected rollback and the [confirmation](bugs/delayed-append-confirmed-restarted-log.md) of a log. The first counterexample there was the rollback of a sole member, which no promise covers.

### Two more rules that counted an absent member

| Flaw | Found by | Rule now |
|---|---|---|
| A member whose disk could not read surrendered its vote, because the config had three. The guest then waited for a rebuild | A process test, once the faulty disk supported unlinked files. Until then, every backlog on it had failed at its first frame | It keeps its vote while another member is kept, or has not joined the epoch |
| A server that crashed before each verification ended was never replaced | A crash every 9 s beside a read of 11 s | Its outages add up until the replica is verified. The replacement joins at its next outage |

## Results

Three servers on one host, a volume of 4 GiB on tmpfs, and a clean stop of C for 10 s under 63 MB/s of random 64 KiB writes. It was a development build on 32 cores with a load average of 110 to 130, so only the counts are dependable. Three runs each:

| Measure | Guest continues | Guest stops before C's start |
|---|---|---|
| From C's start until it counts, s | 7.5 to 8.6 | 2.3 to 3.2 |
| Replayed, MB | 1,093 to 1,098 | 588 to 591 |
| Replay rate, MB/s | 132 to 152 | 203 to 300 |
| Write p99 before, during the absence and during the replay, ms | 10.4 to 11.8; 11.2 to 14.5; 16.6 to 19.6 | 8.9 to 10.6; 10.6 to 13.8 |
| Longest write, ms | 41 to 73 | 18 to 55 |
| Largest log in A's memory, MB | 26 | 21 |

No run had an eviction. The targets of 600 MB/s per server and of no wait over 50 ms are not shown by these runs. [Later ones](../docs/performance.md#restarts) reached 540 to 770 MB/s without any change of the replay, beside lighter guests.

The simulator made 4,100 runs of 2,800 seeds on the finished protocol, four fifths of them with backlogs, and the last 1,300 together with the verification. One failed, because the simulator had restored the unlinked file with a copy of a disk.
