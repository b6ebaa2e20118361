# Reversible deletion and rollback

## Problem

`volume delete` and `snapshot rollback` destroyed data at once. One mistyped name cost a database. `grant remove` and
`credentials revoke` failed a running guest without saying so.

## A deleted volume

| Option | Verdict |
|---|---|
| Servers keep the files for a day after the controllers forget the volume | No rebuild, no drain, and a restoration would need an election without a config |
| A second map of deleted records | Every reconciler would need both maps |
| The record stays, and loses only its name | Chosen. Repair, drains and the ledger of space need no change |

The config's name becomes `NAME~ID`, and replicas copy it to their headers. A flag in the config would not survive on a
server, so `replica export` would find two volumes of one name, and a controller recovery would revive deleted volumes.

## A rollback

The first idea was one operation with two log records. A new primary repeats an operation, and a creation at the interval
limit has no effect. So the rollback would be silently final, and its repetition could then save the content from after it.
The controller now chains two ordinary operations, and starts the second only if the first has created the snapshot. Doing
that in the request's goal instead of the state would let a guest attach and write in between after a leader change.

The snapshot is hidden because scripts count snapshots, and because `volume delete` refuses a volume that has any.

## The clock

Expiry by the wall clock lets one bad NTP step purge everything, and lets a weekend's outage consume the period. The state
has a counter that the leader advances from its monotonic clock, by at most one tick and one round at a time. The cost is one
log entry a minute while anything is retained, and up to a minute lost per leader change.

## Space

Purging only at the `filling` level missed a case: a server at 25% whose retained volume keeps a large rebuild out. The
purger therefore also looks at blocked rebuilds. It estimates what a purge frees from the last report, so that it stops after
the oldest items instead of after the next report.
