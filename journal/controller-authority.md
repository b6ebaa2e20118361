# No authority for restored controllers

## Problem

A restored controller directory had authority until most connected servers disproved it, and their only evidence was in replica headers. On real
processes, a copy from before a grant's removal and a purge let the gateway write to a new volume: the purge had deleted the evidence. Once a second
history had run, the recovery ordered both by revisions and epochs that both had used. Every patch to that ordering left a case open.

## Which servers prove the state

| Option | Verdict |
|---|---|
| Two servers store a change, and all must report | One dead server makes every cold start manual |
| All servers are witnesses, and 2% may be absent | At 9,600 servers, each acknowledged change needs 193 flushes |
| A quorum of each volume's members | Grants and purged volumes have no members, and with 2% down some volume always lacks two |
| A majority of a few witnesses | With three of five servers down, no command would succeed |
| Up to 15 witnesses: a third plus one store, and two thirds report | Chosen. With 2% down at random, a start needs the operator with a calculated probability of 3 × 10⁻⁷, and never below 300 servers |

A copy knows only the witnesses of its time, so a replacement is a joint configuration: the old set must store its revision before anything later is
acknowledged. An empty or rolled-back disk may have forgotten a position, so its report does not count.

With three servers, a start without one forces a write quorum of two. So no protocol can acknowledge a change while two are down. `server remove` is the
way out, because it already means that the server never returns.

## What waits

Failovers do not. The first rule only required a write quorum of witnesses to be *online* at a promotion, which is a timeout: a copy could lack a
promotion from the 1.5 s before the leader noticed their loss. Its argument for failovers was wrong too. It said that the copy's next election would
meet a member that had stored the lost one. But a copy needs no election: a deposed primary that never restarted shrinks its set to itself and is
rebuilt from. `lose_no_write_after_unwitnessed_failover` shows that without any promotion.

| Option (only the last was built) | Verdict |
|---|---|
| Withhold the promotion's config until it is witnessed | Withholds every later failover of that volume |
| A new member counts in no quorum until it is witnessed | A second config per promotion, and a primary that must not count itself. Leaves the lost failover |
| Witness every election | A failover waits for six more flushes, and stops while the leader lacks witnesses |
| A promotion waits until the config that it *changes* is witnessed, and a cold start locks each volume | Chosen |

The argument: a copy that unlocks has the config before the last promotion, so every saved write is on two of its members and one learner that it
lists. An election is stored by all members but one, and a promotion takes effect only through a primary that has stored it. So reports from all
but one of those replicas, including the primary if a learner could join, contradict any copy that could lose a write. An election that was running
in the copy restarts in the next epoch, because it may have had a winner. An election by one report is stored by one replica only. Making it wait
like a promotion failed two tests: the survivor of three servers no longer became the primary. It now waits only in every thousandth epoch, and a volume
whose last primary is absent at the cold start continues after the next such epoch.

The price is one flush on the witnesses per batch of promotions, and that a volume with two absent replicas at a cold start waits for one of them.
No rule can avoid that: the two may have served it a moment earlier.

The first plan dropped lost witnesses down to three. With four servers, one outage and then two more would have blocked the rebuild onto the
returned one. A set of five has the same write quorum, so lost witnesses stay in it.

Classifying commands as reversible or not would break with the next new command. Instead, every logged event advances the revision, and one HTTP
middleware delays all changes but ten listed routes. A deletion's 404 waits too, because a retry takes it for success.

## Cold or warm

The unlocked flag is only in memory, so no copy has it. Letting any unlocked controller vouch for the others is wrong: it may have been cut off since
before the copy. A leader therefore skips the proof only if most controllers are unlocked.

## The recovery

Two positions are ordered only within one timeline, or if the kept directory has both. A replica outside the volume's history is harmless only if its
primary, or all its fellow members, are inside. Anything else needs `--from`. Requiring all members to report was rejected: one dead server would end
the guests of all its volumes. The price is that a replica that was merely replaced, long ago and together with another, also needs the operator.

The hidden snapshots after a second recovery came from the older directory, in which they were retained rollbacks. A directory of an earlier
generation than the replicas now hides nothing.

The guest of a discarded volume reconnects by name. An admission used to lift that fence, and a token alone would still have let it in read-only.
Such a name is now outside every admission, and its token excludes plain names.

## What the tests showed

- The mutation that removes the lock first survived, because in its scenario every server refused the copy, which also stops a leader. It is now tested
  with servers that lack the change.
- Reporting offline witnesses as a `state_problem` suppressed the advice to restart servers, so it has its own field.
- A shard without replicas used to have an empty WAL, and opened as a new disk when both manifests were damaged. It now has positions, and refuses to open.
- Eleven tests on real processes restart all controllers with two or more of three to five servers absent or emptied, and now need `recovery resume`.
  Two more changed something with one server online. That is the rule's price in small clusters.
- A model tester drained six of nine servers and stopped them together. They were still witnesses, so every change timed out. A drain or maintenance now ends that role.

## A locked leader overwrote a current directory

A restored controller and a lagging one elected a locked leader. Raft then truncated the log of the third, which had the only copy of later revocations and snapshot names.

| Option | Result |
|---|---|
| No follower truncates for a locked leader | Rejected on paper. A leader unlocks only after it has committed an entry, so two controllers of which one has an uncommitted tail would never start |
| The same, unless the leader needs that follower for its quorum | Rejected on paper. The loss returns as soon as the lagging controller stops |
| Save the state in `truncate_after` and `install_snapshot` | Correct, but two hooks inside Raft's storage calls, each of which replays the log |
| Retain the state of each start until the controller is unlocked | Chosen. The start computes that state anyway, and the rule does not depend on how Raft discards entries. It costs one write of the state per start |

A follower cannot tell an overwritten commit from an uncommitted tail, and revisions do not order the two, because a timeline starts with a random gap. So the recovery
gets all distinct states, and takes the one that contains the positions of the most servers.

openraft takes every log ID at or below its committed index for a match. A controller whose snapshot is ahead of such a leader would have applied the leader's later entries
to its own state, so it now refuses that leader.

## A gradual shutdown

The set first shrank with the online servers, down to three. After 12 servers had stopped one by one, two absent ones could lock the next start. It now keeps lost witnesses
below two thirds of the servers, and at least six. No rule avoids both waits: if `w` servers can acknowledge a change, a start without those `w` cannot be proved.
The price is that a cluster which has lost half of its servers needs `server remove` for them, or else `recovery resume` at a cold start.
