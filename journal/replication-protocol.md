# Replication protocol

## Problem

A volume has three replicas and must keep serving while one is rebuilt. In a fleet of 2,400 servers some rebuild is
always running, so failover, eviction and promotion overlap all the time. The promises are fixed: a saved write is on
two in-sync replicas (P1), reads are never stale (P2), a rebuilding replica never counts (P3), stale epochs and sessions
are refused (P4), and overload never loses an acknowledged write (P5). None may depend on a clock.

The alternatives below were compared by reasoning and by models. None was built and benchmarked.

## Decisions

| Question | Chosen | Rejected | Why |
|---|---|---|---|
| Who decides membership | One Raft group of controllers; volumes run primary-backup under its epochs | One Raft group per volume | A per-volume majority cannot recover from one survivor. An external authority can, and the data path still runs without it |
| When a write commits | Durable on any two members, the primary not necessarily among them | All members; primary plus one | With all members, each failure stalls writes until an eviction commits. With primary plus one, the primary's slowest flush is always in the latency |
| How a primary is chosen | Seal all members but one, and elect a log that is at least as recent as theirs | Promote any backup | With any-two commit, a backup may lack saved writes. All but one intersects every pair |
| How reads stay current | One backup confirms the epoch after the read arrives | Leases | A lease assumes bounded clock drift and makes a failover wait for its expiry. A probe costs a round trip, which overlaps the disk read and is shared by a batch |
| How the set changes | One rule: satisfy the old and the new set, let the new set catch up, propose, wait for the outcome | Separate procedures for eviction, promotion and moves; eviction by the controller | Only the primary knows where committed records are. One rule is one thing to verify |
| When a replica applies | Only committed records | On receipt, with undo | Blocks are updated in place, so an applied record cannot be truncated |
| What a lost disk does | It loses its vote and still counts in the set's size | Immediate removal | Removal lowers the seal quorum (C4) |

The price of any-two commit: an election in a set of three needs two reports. If the primary restarts while both backups
are down, the volume waits for one of them.

## Drafts that failed

A is the primary of {A, B, C}. C1 to C10 were reproduced in small executable models before the implementation began;
C11 and C12 came from reasoning. C1 and C2 lose availability, and the others lose or corrupt data.

| | Draft | Failing sequence | Rule now |
|---|---|---|---|
| C1 | Every record needs two members | C is evicted and B dies; or A dies while C is behind B's retained log. The rebuild proof consists of log records, which the one survivor cannot commit, so it never gains a second member | A set of one member commits, but serves no guest I/O |
| C2 | A seal always needs all members but one | B and C die. The gateway takes the stalled I/O for a dead primary, and the epoch advances. A holds everything, but a second report never comes | The last elected primary's report suffices if it has not restarted |
| C3 | A learner applies records on receipt | It applies LSN 10, which a failover then discards. The block keeps stamp 10, so the merge rule rejects the correct, older version | Learners also apply only committed records |
| C4 | A wiped member leaves the set at once | A write is saved on A and B. B is wiped and removed, and A pauses. In {A, C}, C's report is a quorum, and C truncates the write | The member stays, without a vote, until the membership rule removes it |
| C5 | A restarted primary resumes its epoch | A sends LSN 10 to B and crashes before its own flush. It assigns LSN 10 to another write, which B acknowledges as a duplicate | An election names one boot of one replica |
| C6 | Truncation changes only memory | A learner drops LSN 10, passes a proof and crashes. WAL replay brings the record back and applies it | Truncations and resets are durable before the reply |
| C7 | A range is simply copied again after a mismatch or a forced recovery | The bad blocks' stamps win the merge. Clearing the range inside the session instead erases blocks that the log lane has delivered and the base lane omits | A mismatch ends the session; see the departures below |
| C8 | The log lane omits any overwritten payload | Committed LSN 10 is omitted because of uncommitted LSN 11. The learner's watermark reaches 10, a failover drops 11, and no session resends the block | Only a committed overwrite permits an omission, and such a log is never served to a backup |
| C9 | A primary may propose a set without itself | The set becomes {B, C, D}, and A misses the outcome. B and D are sealed and save a write. C confirms A's probe for both sets, and A returns old data | The primary is in every set that it proposes; a handover comes first |
| C10 | Guest requests carry no epoch | W1 is delayed on its way to A. B takes over and saves the resent W1, then W2. A is elected again, receives the first W1 and overwrites W2 | Epoch, attachment generation and stream sequence are checked when the LSN is assigned |
| C11 | A partial write is expanded from committed state | Two 512-byte writes to one block read the same old block, so the second erases the first | Expansion uses the newest sequenced version |
| C12 | A rebuild copies only blocks | The attachment record precedes the base LSN, so the learner never sees it. Once elected, it accepts a fenced gateway, and it has no epochs to match logs with | A session starts with the non-block state and the base position |

C3, C6, C7 and C8 all lie where a rebuild meets a failover or a crash. The early models checked replication and rebuild
separately, which is why the current one includes sessions.

## Departures from the first design

| First design | As built | Why |
|---|---|---|
| A seal is a step with its own request | A config without a primary is the seal request | Configs are already ordered by revision and resent after a loss. A new controller leader needs no election state beyond the config |
| The issuer of session IDs is unspecified | The controller allocates them, and setting one is the admission | IDs are then ordered across primaries, and the learner, the primary and the controller compare against one value |
| The primary learns a proposal's outcome as such | Any config with a higher `config_version` is the outcome | The controller accepts only the current version, so a higher one proves that the proposal is accepted or dead. There is no reply to lose |
| A returning server catches up | An evicted member becomes a learner and keeps its replica ID, also with an old disk; a replaced disk gets a new ID | Its blocks and watermarks stay usable. With a new ID, no delayed message applies to an empty disk |
| Forced recovery starts a lineage ID | It is to use new replica IDs | IDs are never reused already, so a second identifier would fence nothing more |
| The set shrinks to one member in two listed cases | The primary shrinks it when no backup can follow its log and that blocks a rebuild, then promotes learners one at a time | It solves C1 with the ordinary membership rule. Letting a learner count instead would violate P3 |
| Each replica persists an (epoch, first LSN) history | Logs are matched from the retained log, as in Raft | A backup behind the retained log cannot be caught up from it anyway. It is evicted and rebuilt from its watermarks. One on-disk structure is gone |
| Failure detection is per server pair | Heartbeats are empty appends per volume, five per failure timeout. A server with a stalled disk sends nothing | One message is heartbeat, probe and gap detection, and a stalled disk needs no detector of its own. The cost grows with the volume count, so intervals are aligned to share system calls |
| A mismatch clears the range's stamps and data | It lowers those regions' watermarks for the next session; the third mismatch replaces the learner | The merge rule accepts equal stamps, so a second copy repairs bad data. A stamp that is too high survives that (C7), fails again, and is removed with the replica. No crash-safe clear operation is needed |
| Data is applied by writing it | Apply is logical and immediate, into a write-back cache; a digest is a snapshot at its record | Reads and proofs see an exact LSN without waiting for data I/O or pausing the log |

## What the model check showed

`docs/development/model-check.md` has the bounds and state counts. The model was written from the protocol and then compared with
the replication and controller code by reading. The search found no way to lose a write or to return a stale read.

- **Wrong guess about P1.** The first property required two durable copies at the instant of the acknowledgment. It
  passed until the model, like the code, let a rebuild start before the epoch-start record commits. Then: B and C
  acknowledge W to A; C is elected, shrinks the set to itself and resets B; A receives the two acknowledgments and
  answers the guest. Only C holds W durably at that instant. Nothing is lost, and the state equals that of a write saved
  just before the shrink, so no protocol rule can exclude it. The property now allows for a holder that was reset while
  its acknowledgment was in flight. A separate invariant, unchanged, requires every saved write on min(2, set size)
  current members in every state. A review by a model that did not write the change found the relaxation justified but
  wider than described: it counted any replica with a session of a later epoch, also a spare that never held the
  write. **Tightened:** the reset replica must itself have acknowledged the write to that primary. The test suite's
  configurations and all 25 rule removals pass with it; the extended configurations were not run again.
- **C2 had a remainder.** The first controller accepted a single report only if its sender had acted as primary in the
  last elected epoch. A winner that never receives that config before the next election holds everything and still
  fails the test, so with both backups dead the volume would stay down. Comparing the winner's boot ID is enough, and
  the model checks that more permissive rule.
- **The model assumes that a deleted replica stays deleted.** The first server kept no revision for a replica that it had
  deleted, so a delayed config from the volume's creation could recreate it empty, complete and unsealed, and a paused
  first primary could commit with it. This came from reading the code, not from the search.
- **A duplicate `MatchLog` is dangerous.** It carries the primary's last LSN at the time it was sent. A backup that
  obeyed it twice would truncate acknowledged records, so `matched_epoch` is durable and a backup matches once per epoch.
- **Committing an earlier epoch's record by counting copies** shows no violation with three epochs and fails with four, so
  one configuration in the test suite has four.
- **State count.** The model has no message queue: it stores what was sent and lets any of it arrive at any time. A
  primary's view of its followers is then no state at all, because a commit may use any acknowledgment ever sent.
  Separate flush steps at followers multiplied one configuration by 2.7 (0.98 to 2.64 million states), so only that one
  has them. A second write multiplied the promotion configuration by 9 (0.48 to 4.3 million states).
