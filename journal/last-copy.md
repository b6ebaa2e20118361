# Never discarding the last copy

**Problem.** Several paths deleted data by themselves that could exist nowhere else. Each earlier fix had added a condition, and left a smaller case open.
Simulator seed 31023791 of commit ca7fcc2 showed one: two backups were evicted together at LSNs 20 and 23, the sole member was damaged, every session
after the faults went to the backup at 20, and a forced recovery from it deleted the other without saying that it was ahead.

**Rule.** What may be the last copy is discarded only after its repair, or by an operator. A limit refuses the request instead.

| Deletion | Now |
|---|---|
| A forced recovery drops replicas, online or not | Retained until `volume discard-replicas` |
| A former member leaves the config: its disk is absent, it has failed proofs, or there are four learners | Retained until the volume has three voters |
| The files of a replica with a damaged index log, when its rebuild started | It refuses the session and leaves the config, so the previous row applies |
| The 250th snapshot purged a retained rollback, also for an import that was then refused | The request is refused |
| An unreadable index frame, after 10 minutes | Kept until no region of it is lost |
| An unreadable table page that clones read, after 10 minutes or 4,096 dead deltas | Kept until those clones are durably repaired, which the store requests. At the limit it refuses writes |

## Replicas

`publish_volume` applies the rule to every config change, so a new way to remove a replica cannot forget it. Servers keep a retained replica
like an unclaimed one of a controller recovery.

- The list is in the volume's config. With only the server's full list, a single config would arrive first, and delete the replica.
- An item of `retention list` was rejected: clients take an item without a snapshot for a deleted volume, and would try to restore it.
- The cost is space. With three servers that are over half full, the rebuild after a recovery waits for the discard, and its placement error says so.

The end of a log does not tell which replica is ahead, because a catch-up moves it first: in the seed, the backup at LSN 20 reported LSN 59. Inspections now
report the lowest watermark. The simulated operator had the same wrong guess, that the last listed learner is the best, and now follows the plan.

Former members take turns while sessions end with `SourceDamaged`, since the one that has missed less may not need the damaged data. New learners do not: they
need all of it. The cost is that each turn starts a catch-up, after which that replica's blocks have different ages until it ends.

For a damaged index, the first design kept the old files inside the store, hidden behind their successor until that was complete. It was dropped on paper: a forced
recovery also marks a successor complete, and the hidden files would have needed their own listing, export and discard command. A retained replica has all three.

## Metadata

Rewrites of an index could already refer to the frames of earlier files, so the timeout now only ends a rewrite's wait. A bad sector is retried after
1/64 of the time for which it has failed, once that exceeds 15 s.

**Failed attempt.** Deleting the wait as well broke two store tests and a scenario, in which all reads fail for minutes. The likely cause is that every rewrite
then adds one more unreadable frame to recover.

A clone that two other members had replaced first lost its page at the limit on dead deltas, because a full server repairs no learner. That was a wrong
exception: a former member or a retained replica may have the last copy. The store now refuses writes for it too, until the volume has three voters elsewhere or an operator acts.
Dropping only the dead deltas would need no refusal, but was rejected: the unreadable page may refer to the same slots and chunks, so their space could never be freed.

## What is still deleted without a command

| Deletion | Why it stays |
|---|---|
| A deleted volume or a rollback, early, when space is short | The operator has ordered that deletion. Refusing instead would fail the writes of live volumes, and leave degraded ones without a rebuild |
| A learner that has never been a member; a clone that has never had a primary | Nothing was acknowledged on it |
| A former member of a volume with three voters | A voter that is offline counts until it is evicted, but the controller removes learners only with three replicas in sync |

**Tests.** The simulator reports `LastCopyDeleted` in every run, from its own model of the rule. The scenarios in `last_copies`, three mutations, the store's
`transient_read_errors`, and the fault test `recover_from_evicted_replica_and_retain_returning_ones`, which exports a lost write.
