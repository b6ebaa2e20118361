# No reset without a common epoch

## Problem

A rebuild starts with a reset, which drops the learner's unapplied records. The session then overwrites its applied ones. The primary's epoch history tells the learner
which records are committed, but a history is bounded. Where it said nothing, the reset went ahead. Three fixes each made it remember more:
[64 stored epochs](bugs/restart-lost-epoch-history.md), [the oldest 256 with a gap](bugs/many-elections-lost-epoch-history.md), and
[64 before each eviction](bugs/eviction-in-history-gap.md). Reading the code left three cases:

- The primary lost the epoch in a restart under server format 1, and the returning backup dropped the only intact copy of a saved write.
- A backup that missed a learner's promotion and next eviction kept the epochs of the wrong eviction.
- A replica with writes that the members had lost was overwritten if their epoch was omitted.

## Options

| Option | Result |
|---|---|
| Keep every epoch | Decides every case except data of format 1. But the header is in each manifest write, and a crash loop grows it without a bound |
| Store each learner's eviction position in the config | Fixes the second case only, and adds state to the controllers |
| Keep the undecided records beside the new log until the barrier matches | A second log per replica in the store. Applied writes would still be overwritten |
| Refuse the reset, and retain the replica | Chosen |

Only the last one was built.

## Choice

A history classifies a position as contained, excluded or unknown. A replica is reset only if its applied position is contained and no record is unknown.
Otherwise it is [retained](discarding-data.md) until an operator discards it, and a new learner is placed. A voter whose applied position is excluded still removes the
members' votes, because that proves a loss.

The history's length now decides only between a catch-up and a full copy, so it is a plain suffix: 512 epochs with a learner, and 64 without. The gaps, the pinned
epochs and the eviction epochs are gone. The earlier scenarios need up to 343 elections, and pass unchanged.

The rule also covers suspect, quarantined and incomplete replicas. The old check skipped them, so a quarantined replica with a lost write was emptied after any number of elections.

An earlier entry rejected refusing, because the learner "could still never apply" such a record. That is true: the volume cannot repair a block from a retained replica.
But the operator can export it, which is not possible once it is dropped.

**Cost.** A replica that was already evicted, in an earlier epoch, when its volume left server format 1 gets a full copy, and occupies its space until it is discarded.

**Wrong guess.** The scenario for a lost write dropped the guest's reply, so that the checker would not count the write as saved. The checker counts replies when they are sent.
The scenario now expects that violation, and continues.

## Tests

`retain_saved_write_that_precedes_the_history`, `retain_lost_write_that_precedes_the_history` and `retain_lost_write_of_a_quarantined_replica` compare the stored log before and
after the return. The mutation `ResetUnconfirmedLog` fails each. A unit test enumerates all 729 logs of six records with each suffix as their history.
3,000 random seeds (from 41000000 and from 41002000) had no violation. The second half counted the replicas that this rule retained, and had none.
