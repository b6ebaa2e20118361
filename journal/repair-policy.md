# Which learner, and when to give up on one

Tests under load found that the leader judged each event alone. All changes are in the leader's volatile state, so none needs a cluster version.

## A former member that has the only intact copy

A session that ended with `LearnerDiskFull` expired its learner for good, and an expired learner got no session while another was usable. In simulator
seed 440004445, that learner had the only intact copy of a damaged block, and could vouch for it only after a session.

Clearing the flag once the disk has space would fix that seed. But failure counts and flapping expire former members too, so the rule is general: each
session that finds the source damaged gives every expired former member one turn.

Wrong guess: that a restart during a session suffices to reproduce this. The learner must also hold a record whose commit it has not seen.

## Flapping servers

- Outages add up per replica. A reset at the promotion would let a catch-up that ends just before the next outage erase them, so a replica must stay in sync for 10 s.
  A rejoin from the log resets them at once, because each further outage would otherwise start a copy that the next rejoin discards.
- Progress is a session that proves more than every earlier one. It used to be any transferred byte, which every missed write supplies.
- An expired learner no longer preempts the copy that replaces it, unless the guest waits.
- Counting the time since the replica was last in sync was rejected: three short pauses in a catch-up of ten hours would replace a healthy server.
- Maintenance, mass outages and the leader's own pauses of a move do not count.

A new leader forgets the ended outages.

## Slow servers

- The election for slowness needed two prompt members. One suffices: writes still wait for the slow server, but the rebuild no longer passes through it.
- No guest reads from a learner, so no report shows a target that reads slowly. The latency of bulk reads is not comparable with that of guests' reads.
  The leader instead compares the proof with the same session's copy. That alone would blame the target for a busy primary, so the primary reports whose digest it lacks.
  A catch-up that copies little has no such reference, and stays undetected.
- A disk that is busy with catch-ups was flagged, because the reported load omits the proofs' reads. Excusing every rebuild target would keep a failing disk
  for ever, so the leader adds a high estimate of those reads to the load. It applies to the flag only: guests should avoid a slow server whatever the cause.
- Moves had half of the slots, and kept them. They now pause on the servers of a degraded volume's rebuild, except for a rebuild that keeps failing.

## Placement

- A share of the volumes in a time window would give added servers credit for the volumes that were created before they joined. A rate limit, with the number of created
  volumes as its clock, bounds every run of creations. With intervals rounded up to whole volumes, six equal servers fell into two fixed triples, so the clock is fractional.
- Rebuilds that start together revise their targets until none has a better one. That is a local optimum: in two sets of 52 modelled storms on 6 to 20 servers,
  one storm and none had a target above the rounded-up mean. In the second set, greedy placement left a better target unused in 11. Augmenting paths would remove the rest.
- Room is claimed only once a rebuild is blocked. A standing claim per rack would start that rebuild sooner, and is not built.

## Results on real processes

One run each, on a heavily loaded machine, with all changes together. The earlier figures are of release 0.3.1.

| Case | Before | After |
|---|---|---|
| A backup crashes; pauses for 1.5 s every 9 s, with a replacement delay of 5 s | Degraded after 73 s | Healthy after 30 s; 40 s |
| The primary's link drops to 16 Mbit/s during a rebuild of 384 MiB | Healthy after 130 s | 14 s |
| The target reads 2 MB/s | Degraded after 62 s | Healthy after 39 s |
| The greatest estimate of a storm with a slow target | Up to 15 million seconds | 313 s, for a storm of 46 s |
| 18 new volumes after three servers join six | 18 replicas on each new server | At most 12 |
| A replica of 240 MiB fits on no server | Blocked | Healthy |

## The backoff of a session that has copied

At first, only a proof beyond the earlier ones also reset the backoff between sessions. A copy whose connections were reset twice a second proves little, so each retry
soon waited 5 s. `leak_nothing_over_hundreds_of_aborted_rebuilds` then took minutes, and failed because some volumes finished while the others waited.
Any copied byte now resets the backoff, as in 0.3.1. The failures still add up toward a replacement.
