# Resuming after an outage

## Problem

After a power loss, one absent server of twelve blocked 25% of the volumes until `server remove`, and two needed 20 commands. The wait is
[deliberate](bugs/election-trusted-a-restarted-replica.md): a restarted replica may have lost the end of its log, and the absent one may be the other holder.

## Proofs

A proof must bound what the replica had acknowledged, from somewhere that the same fault cannot reach.

| Source | Argument | Built |
|---|---|---|
| A stop record at the end of the WAL | The shard sends nothing after it. An earlier copy of the disk lacks it, and the controllers detect a copy from an earlier boot | Yes |
| The final WAL position, sent to the controllers | They stop first in a planned shutdown | No |
| The WAL positions that the controllers record every 5 s | They cover all that preceded the server's configs at that heartbeat, such as snapshots | Yes |
| Those positions alone, for a detached volume | Wrong: a superseded gateway can save writes through a cut-off primary, and may have no fence | Removed after a model's review |
| The holder's last saved position | Covers the rest, once it has seen the new epoch and so accepts no further reply | Yes |
| "The volume was idle" | Nobody who survived knows that | Impossible |
| A lease on the LSNs that may be saved | Puts the controllers on the write path | No |

A position counts only from a heartbeat without unconfirmed members, and a stop record is written only without them. Otherwise a second restart
would turn a lost tail into a proof. A gateway that has not written yet proves nothing, because it does not know its predecessors' positions.
So when the gateways fail with the servers, each volume with an absent member still needs the operator.

## One command

`recovery resume` marks each waiting *election*, not the server. A mode such as `removed` would start rebuilds, need undoing, and weaken later elections.
It also covers a server on an empty directory, which `server remove` refuses while it runs. It confirms a forced recovery only from an in-sync replica
without damage, because that is the only loss that it can state before reading the data.

The first version planned again after unlocking the controllers. A server on an empty directory then turned a volume that the plan had called safe
into a forced recovery, and a model tester lost acknowledged writes in 3 of 3 runs. The command now stops at anything beyond its first plan.
The same review found that recorded positions outlived a change of the disk.

## Racks

The servers of a returning rack share no volume with those that were rebuilt meanwhile, so nothing reconciled them. Polling would cost a scan of all
servers per volume in every cluster with fewer than three racks. The leader instead counts the racks every 10 s, and visits the volumes when the count rises.
