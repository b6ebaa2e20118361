# Pools and zones

## Problem

On a cluster with fast and slow disks, 27 of 40 volumes got two or three slow replicas, and the write p99 was 80 ms instead of 5. The rack was also the
largest failure domain, so an operator could place by site or by rack, but not by both.

## Decision

Placement already had one rule, `check_server`. The pool is its first rejection, and the zone a penalty before the rack. Rebuilds, drains, balancing, room
claims and purges follow from that. A member outside its volume's pool is one more cause of a move, so `set-pool` only stores a name: it has no progress to
persist, and a new leader, a second `set-pool` and a failure need no code of their own.

| Question | Chosen | Rejected |
|---|---|---|
| Who enforces the pool | `apply` too, for creations, clones, learners, moves and registrations | The leader alone: a server can register with another pool between a placement and its commit |
| A rebuild whose pool is full | It waits | Another pool: the database would silently get the latency that pools exist to prevent |
| The zone | A penalty, with a count and an alert | A rejection: with one of three zones down, no volume could be created or repaired. Two replicas in one zone survive whatever one replica there does |
| Zone or slowness first | The zone. A slow server is left, or bypassed, only for one that is as well separated | Slowness, as for racks: the only server of a zone would lose its replicas by being slow |
| The sample of 32 servers | An index by pool and zone, with the least used zones first | A filter on the fleet's sample: it ends only on servers without a penalty, and in a single zone every server has one |
| The pool after a controller recovery | That of the newest replica's server, unless a config is later. A replica's ID is a revision, so both are comparable | The config alone: restarted servers have none. A majority of the replicas: it would undo a move after its first copy |
| A clone in another pool | It starts beside its source, and then moves | Copying the image first: a second kind of copy, for the same result |
| The quota of a moving volume | It counts in both pools | Only in the new one: a blocked move would keep fast disks for free |

## Wrong guesses

- **Taking witnesses from the zones in turn is enough.** With zones of 12, 3 and 2 servers, 10 of the 15 witnesses were in the first. Its loss left 5, below the write
  quorum of 6, so no change or promotion could be acknowledged. The largest zone now gets only so many that the others form a quorum. A cold start needs two thirds of the
  witnesses, so with uneven zones it can still need the largest one, or `recovery resume`.
- **A leader can index all volumes when it starts.** The counts of arriving volumes and shared zones need a pass over them. With it, the start took about 470 ms at
  40,000 volumes, on a machine with a load of 150. The pass now takes 2,000 volumes per sweep. The start then took 44 to 65 ms, including the release of the previous
  leader, but at a load of 50, so the two figures overstate the gain.

## Measurements

`measure_pools_and_zones_at_fleet_size` times the controller's core without Raft. These are means of one run of the optimized development profile on a busy
machine, so only large ratios count. The small pool has 6 servers.

| Servers | Volumes | Pools and zones | Create | Create in the small pool | `set-pool`, until the first copy | Status |
|---|---|---|---|---|---|---|
| 24 | 400 | 1 and 1 | 92 µs | | | 0.09 ms |
| 24 | 400 | 3 and 3 | 57 µs | 71 µs | 73 µs | 0.23 ms |
| 2,400 | 40,000 | 1 and 1 | 178 µs | | | 16 ms |
| 2,400 | 40,000 | 3 and 3 | 179 µs | 53 µs | 234 µs | 17 ms |

On a local cluster of six servers in memory, three runs of `volume set-pool` took 0.24 to 0.44 s for 4 MiB of random data, and 1.7 to 2.0 s for 256 MiB.

A model tester moved 1,000 empty volumes between two pools of six servers in 10 s, with a kill of the leader. With nine servers and 20 loaded volumes, the loss of each zone in turn,
with its controller, failed no request and stalled none for over 1.3 s. The replicas were separated again 70 s after a killed zone's return.

`place_no_replica_outside_its_pool` runs random creations, clones, moves, drains, failures, changes of servers' pools and changes of the leader against the core.
Its 400 seeds placed 35,902 replicas, none outside its pool, and every volume ended in three zones. The simulator has only the default pool and zone.

## Left open

- The replicas of a volume move one after the other, so a move takes three copies' time.
- Whether a server is busy, and how many may be flagged as slow, is still judged against the whole fleet.
- A pool has no defaults for I/O limits or retention, and `max_provisioned_percent` is one value for all pools.
