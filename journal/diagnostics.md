# Diagnostics: latency, actors and releases

An operator with a slow database had only the cluster's histogram, a hash in place of the holder's name, and events without an author.
In each table only the chosen option was built.

## The parts of a latency

| Option | Result |
|---|---|
| Only the primary measures | Misses the gateway's queue, where limits and flow control hold requests, and the gateway's link |
| Each reply and acknowledgment carries its times | Exact per request, but adds bytes and a clock domain to every message |
| The primary counts its wait for a backup as network | Blames the network for two slow backup disks |
| Every node sums its own part per volume, and the leader joins the means | Chosen. No message on the data path changes, and no further clock is read |

A write's disk time is the second lowest of the replicas' means, because two replicas save it. That overstates the disk when
different replicas are slow at different times, so it is capped at the measured round trip. The network is the remainder.

The test `attribute_latency_to_a_limit_a_link_and_the_disks` writes 32 KiB at a time. One run on a busy machine, in ms:

| Fault | Total | Queueing | Network | Disk |
|---|---|---|---|---|
| A limit of 5 IOPS | 199.9 | 197.3 | 1.7 | 1.0 |
| The gateway's link at 200 KiB/s | 161.9 | 0 | 158.9 | 3.1 |
| 100 ms on both backups' disks | 103.6 | 0 | 5.0 | 98.6 |

The first interval after a change is less exact, because a heartbeat is up to 0.5 s older than the gateway's report: when the disks had
just slowed down, 19 of 61 ms counted as network.

A server adds up to three hash lookups to a request. That cost was not measured.

## Actors

A field in each command would have changed a dozen log entries. `Command::Attributed` wraps any of them, and the API sets the name
for its whole task, so a new route cannot omit it. A snapshot, resize or flatten logs its event from a server's later report, so the state
keeps the actor until then.

Removing the oldest routine event from one queue moves up to 10,000 entries per event. A second queue takes the administrative events that the
first one drops, and the two stay in order. The actor decides what is administrative, not the kind: an admin's forced detach has the same
kind as a build farm's thousands.

## Releases

| Option | Result |
|---|---|
| Release everything at the gateway's start | A QEMU that is idle reconnects only at its next request, and would lose its volume |
| Always fence the gateway | After a power failure, no guest starts until an operator attaches each volume |
| Fence whoever could still return | Chosen. A writer that has provably exited cannot, and any new connection already freed such a volume |

A clone of the machine also sees the writer as exited. So the leader lists the attachments only after one process alone has reported for
6 s, and a release fences the holder's kernel boot if the sender's is another.

## Users

`systemctl reload` runs as the unit's new user, which cannot signal a gateway that still runs as the old one. So the gateway keeps `tervol`.
The package cannot change the other roles' files while their processes run, so each unit does it before it starts.

## JSON integers

Besides the random `content_id`, `verify_id` and `plan_id` passed 2^53, but only after 2^21 log entries: their upper half is the
leader's first log index. Strings would have broken every client, so the IDs became shorter instead.
