# Snapshot groups

A PostgreSQL database that was restored from snapshots of its WAL and data volumes, taken 3 s apart, started and was corrupt. The group must satisfy one rule: if it holds
a write, it holds every write that was acknowledged before that one was issued. A cut breaks it only if a write to A follows A's snapshot, is acknowledged, and causes a write
to B that precedes B's snapshot.

## Options

None but the last was built.

| Option | Assessment |
|---|---|
| All primaries cut at one time of day | Needs clocks |
| The gateways hold back acknowledgments | A gateway can restart or be replaced in between, a handoff has two, and a read would reveal the write |
| Freeze all, then snapshot all, then thaw all | Three rounds through the controllers, of which the guests wait for two |
| **Each primary logs its snapshot and holds back later writes; a second round releases them** | Guests wait for one round. No volume needs to wait for the others before its own snapshot |

## A timeout without trusting a clock

Writes must resume if the controllers die, so the barrier has a timeout. The proof does not use it: the answer to the release says whether the barrier was still
in place, and the release is sent only after every snapshot is saved. One "no" deletes all snapshots, and the request starts again.

A new primary repeats the operation in its config. Its record has no effect if the snapshot exists, and the old primary may have acknowledged writes since. Comparing epochs
in the controller would cover that. It is simpler for a primary to answer "yes" only if the snapshot has the LSN of its own record. That also accepts a failover that came before the first record was saved.

## All or none

The snapshots stay out of the registries, and therefore out of every listing and export, until one Raft command adds all of them. Three things abort an attempt: a broken barrier, a member whose operation
is replaced (by a deletion or a forced recovery), and a leader's timeout of 5 s. Without the last, one unavailable volume would block the snapshots of the other 15.
The next attempt waits for the deletions, and has a [longer barrier](bugs/busy-group-never-got-a-snapshot.md).

A group is only a field of its snapshots, with an index. Nothing needs cleaning up when its last snapshot or volume is deleted.

## Checks

The simulator treats a snapshot as a read of every cell. For a group, each of those reads now starts no earlier than the newest write in any of its snapshots, so the existing
linearizability check covers the rule. `tervol-harness snapshot-groups` checks it on real processes.

These are single runs of 1,000 groups of four volumes, with a debug build on a machine at a load of 50 to 90. The latencies only bound the pause from above.

| Run | Writes | Faults | Inconsistent groups | Slowest write per group: p50, p99 and maximum, ms |
|---|--:|--:|--:|---|
| `--min-fault-count 30` | 78,953 | 215 | 0 | 20, 601, 931 |
| No fault | 78,035 | 0 | 0 | 27, 48, 119 |
| `--without-barrier` | 86,118 | 0 | 714 | 10, 35, 72 |
