# Mirroring

## Problem

With two sites in one cluster, the loss of one stopped 14 of 40 volumes. Two clusters could be kept in step only by scripts: four commands per volume and round,
eight events each, no stream for a group, and a writable standby whose first write broke the chain.

## Decision

Each cluster has one record per mirror in its Raft state, and one command, `ChangeMirror`, for all its transitions. The command line keeps no state. It reads both
records and takes the next step, so a repetition is also the recovery from every failure. The options were compared by argument, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What keeps guests off a standby | The record, and also the mark of an unfinished import, which it never loses | A flag in the controllers alone: a recovery without a directory would open the middle of a round to guests. Replicas already store the mark |
| What makes a round atomic | A snapshot group at the standby, and then one commit that names it. A promotion rolls back to that group | One import per volume and round: each volume would be complete, and so writable, between two rounds |
| When a standby is rolled back | Unless its `import_token` is that of the last commit. Every recovery changes that token | Before each round: needless work. Never: the next difference need not cover a killed round's blocks, as after a rollback of the source |
| Two processes | Each round has a new lock token, which ends the previous attachments. A renewal every 4 s only tells the other process to wait | A lease for safety: it needs clocks. Tokens alone: two processes would end each other's long rounds forever |
| Where a planned promotion is decided | In the source's log: `ConfirmDemotion` and `Resume` exclude each other | At the standby: a promotion can start its round after the cancellation has checked the standby, and then both sides accept writers |
| When the source gets the import's mark | At `ConfirmDemotion`, when a snapshot has all its content | At `Demote`: after a recovery without a directory, only a rollback would open the volume, and lose its last writes |
| Which side is current | The greater `generation`. Only a standby increments it, and each generation has one standby | The roles alone: an interrupted reversal and a second forced promotion leave two sides `promoted` |
| A split source | It shows the split, and keeps serving | Fencing it when the sites meet: the operator may have promoted the wrong side |
| A deleted source volume or base snapshot | Refused | Following the deletion: one mistake would destroy both copies. A lost base still costs only a full copy |

A mirror deletes only snapshots whose IDs are below those of its own round, so a process that wakes up late cannot delete a later base. The source's snapshots are
taken after the standby's `revision` is read, so the rounds that can commit have ascending IDs.

## Wrong guesses

- **The import's lock suits a process that runs for months.** The gateway refused a lock to any process that had lost a writable connection before a rollback, until its exit.
  One restart of the gateway during a round would have stopped the mirror. An incomplete volume admits only its current import's token, so it now skips that check.
- **Rounds can use the ordinary idempotency tokens.** Every expired token enters a Bloom filter for good. A hundred volumes at 30 s add about 600,000 a day, so within a
  month the filter would refuse other clients' new tokens. A late request of a round is harmless, so those tokens have histories of their own, which forget.
- **Events of rounds are routine.** They have an actor, so they counted as administrative, and would have displaced that log in half an hour. Rounds log none.
- **A promotion can wait for the open round.** A paced round takes half an interval, and the guests are stopped by then. It now replaces an incremental round.

A tester who had not written the code found these, among others:

- **A command may continue from whatever the record says.** A forced promotion that was paused during a whole failback promoted the next standby too, and both sides accepted writers.
  Each command now fixes its generation or revision when it starts.
- **A demoted source has nothing that its peer lacks.** A forced recovery of the promoted side lost the last round, and the reversal overwrote the only copy. The same held for any standby
  whose source went back. A round that finds its base missing at the source now first keeps the standby's content.
- **Leftover snapshots can wait until a round has started.** With a quota of two, one failed round left no room for the next one's snapshots.
- **The last round will work.** A promotion with read-only credentials stopped the source and then failed. It now runs a round before the demotion.

## Checks

`promote_exactly_the_last_committed_round` interleaves two processes, promotions, forced recoveries and replayed commands on the state machine, with a model of the content.

`pass_checks_on_every_promoted_copy` ran PostgreSQL with its data and its WAL on two mirrored volumes at an interval of 1 s, with `TERVOL_MIRROR_PROMOTIONS=12`.
Each promotion followed three random faults: a kill of the process, of the standby's cluster, or of the source's servers and controllers, or a cut link. Nine were forced, after a kill of the
source during a round, and their copies were 1.3 to 12.9 s old. The three planned ones had every transaction. All twelve passed `pg_amcheck`, `pg_checksums` and the balances, and were reversed.

## Lag and latency

`tervol-harness mirror` has 100 volumes in 25 mirrors, 5,000 skewed requests per second, an interval of 30 s, and a relay with a round trip of 50 ms. The relay has no loss and no slow start.
A scheduled round is paced to half of its interval by the size of its predecessor, and is unpaced after 60% of it. So the lag peaks at about 1.5 intervals.

This run used the optimized development profile, with both clusters in memory on one machine of 32 cores at a load of 70 to 110.

| Phase | Greatest lag, s | Copied per interval, MiB | Write p99 without the processes, ms | With them, ms |
|---|--:|--:|--:|--:|
| 1 | 45.8 | 307 | 9.2 | 41.7 |
| 2 | 45.8 | 306 | 30.4 | 34.0 |
| 3 | 45.7 | 308 | 22.8 | 75.9 |

The lag meets the goal of two intervals. The reference p99 alone varied threefold, so this run does not show the goal of 1.5 times.

## Left open

- A round whose process is killed starts again, also the first one. Only an outage of the source is waited out.
- A volume has one mirror, so there is no third site, and a mirror's volumes are fixed.
- Earlier snapshots do not move with a volume.
- After a controller recovery without a current directory, the standby does not know its last complete round. The replicas could store that.
- The simulator has one cluster, so it runs no mirror.
