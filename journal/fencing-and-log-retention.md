# Fencing and log retention

## Problem

A rebuild lasts minutes to hours while the guest writes, and two things can go wrong in that time.

1. A failover restarts the rebuild, and acknowledgments or the completion of the old attempt arrive late. If they
   count, a half-built replica becomes a member.
2. The primary keeps its log for a slow or dead follower. Without a bound it runs out of space. With a bound and no way
   to resume, the rebuild of a busy volume starts over and never ends.

## Other block stores

These facts come from a survey of the projects' sources and documents that preceded the design. They were not checked
again for this entry, and defaults differ between versions.

| System | Fencing | Concurrent writes during a copy | Retention |
|---|---|---|---|
| SeaweedFS block volumes | A session is epoch, session ID, base LSN and target LSN; a new one supersedes the old | Base and WAL lanes run together. An in-memory bitmap protects blocks that the WAL lane wrote, so a crash restarts the rebuild. The base is not frozen | A replica pins the WAL up to 64 MB of lag or 5 minutes of silence, then needs a rebuild |
| Crucible | Acknowledgments carry a client UUID and a session ID | A cursor moves over extents. The target gets I/O up to the cursor, and I/O that spans it waits | 50 MiB of backlog for an offline replica, reduced from 1 GiB; then repair |
| Ceph | Reads need a lease of 0.8 times the 20 s heartbeat grace; a new primary waits out old leases | A backfill cursor; objects beyond it get empty transactions. Slots are reserved on the source, then the target | 10,000 entries per placement group, later enforced during recovery too. A down OSD is replaced after 600 s |
| DRBD | Generation identifiers choose the direction of a resync | One bit per 4 KiB, cleared on acknowledgment, so a resync resumes | A bitmap instead of a log |
| Mayastor | | A segment is locked against client I/O while it is copied | A segment bitmap for 10 minutes, then a full rebuild |

Replicated logs had the same problems earlier:

| Source | Lesson | Use here |
|---|---|---|
| Kafka KIP-101, Neon safekeepers | Truncate where the epochs of two logs diverge. Truncating to the high watermark lost data in Kafka | `MatchLog` carries the first retained position of each epoch |
| KIP-497 | Only the controller changes the in-sync set, and the leader waits for a joiner from the moment it proposes it | Joint membership until the outcome is known |
| KIP-903 | A delayed request must not admit a broker that has restarted empty | A learner's restart clears its session and increments `config_version` |
| KIP-966 | Nothing commits below the minimum set size, so the replicas dropped there remain electable | Not adopted: the proof's records must commit on one survivor. Instead, one member serves no guest I/O |
| PacificA | Leases between the primary and each backup, and a longer grace period before a takeover | Not adopted: no promise may depend on a clock |

## Fencing: one identifier per stale sender

| Identifier | Fences | Checked by |
|---|---|---|
| Epoch | A superseded primary | Followers, against a durable sealed epoch; the primary, on guest requests; the controller |
| Boot ID | A restarted primary, which may have lost records that it sent | The replica and the controller |
| Session ID | An earlier rebuild attempt in the same epoch | The learner, the primary and the controller |
| `config_version` | A delayed membership proposal | The controller |
| Replica ID | Messages for a replica that was replaced on the same server | Both ends |
| Disk ID, boot generation, WAL position | An empty or old disk | The controller, at registration |
| Attachment generation, stream sequence | An earlier gateway, and a delayed duplicate of a write | The primary |

An epoch alone is not enough, because a rebuild can restart without an election. Incrementing the epoch for each attempt
would work, but every interrupted rebuild would then stall the guest for an election.

Three session checks looked redundant. The model check gives a different counterexample for each:

| Check removed | Result |
|---|---|
| Learner | A duplicate `StartRebuild` resets a replica whose promotion is in flight, and an incomplete replica gets a vote |
| Primary | The completion of session 1 is taken for that of session 2, and the controller sees a current session ID |
| Controller | A proof from an ended session promotes the learner. This needs a primary that keeps such a proof, which the model allows and the code does not |

## Retention: options

| Option | Cost | Verdict |
|---|---|---|
| Keep the log until the follower returns | One dead server fills the WAL that all volumes of a disk share | Rejected |
| Cap the log, then copy everything | A server that reboots costs a copy of all its data, and most failed servers return within minutes | Rejected as the only mechanism |
| A dirty bitmap per absent replica | It must be durable, and survive a change of primary, or a failover forces a full copy | Rejected |
| A cursor with range locks | Guest writes wait for the copy, which is the latency that this project measures | Rejected |
| Cap the log, and stamp each block with its LSN | A stamp per block, stored beside its checksum | Chosen |

Stamps are equal on all replicas, so any primary can compute what a learner lacks: the blocks whose stamps lie above
the learner's watermark. A full rebuild, a catch-up and a resumption after a crash or a failover are one algorithm.
Stamps also replace the in-memory bitmap between the two lanes, since a base block never overwrites a higher stamp.

Exceeding the cap is therefore cheap, and the cap can be strict:

- The log for followers is kept in memory. No peer pins the WAL. The initial defaults are 192 MiB per volume and 512 MiB
  per server; they were chosen, not tuned.
- A learner logs each record at once, so the primary retains only what is unacknowledged, not everything since the base
  LSN.
- A follower that lags but progresses paces the guest. One that has stalled never does: at the cap, a backup is evicted,
  and a learner's session ends and later resumes from its watermarks.
- Backups retain what any member may lack, so that a new primary can catch up the other backup from its log.

The base lane omits blocks that the log lane has overwritten, so guest writes also shrink the remaining copy. For volume
size V, link rate L and uniform random writes at rate w < L, the shortest rebuild takes `(V / w) * ln(L / (L - w))`. At
20 of 25 MB/s that is 86 s per GiB, against 215 s when the whole image is copied in the leftover bandwidth. Both figures
are calculated.

The drafts of these rules that failed are C1, C3, C6, C7, C8 and C12 in [replication-protocol.md](replication-protocol.md).
