# The ledger of space

## Problem
Four servers of 1.5 GiB held 984 MiB each, and one was killed. Placement asked only for 64 MiB of free space, so all 18 rebuilds
started, filled the three survivors with partial copies, and none finished. One full member failed a volume's writes, so unrelated
guests got ENOSPC. A drain that did not fit started 132 moves in 60 s.

With the ledger, the same case starts 9 rebuilds and finishes all 9. The other 9 wait and say why. The survivors end at 1,123 MiB,
40 MiB before they would refuse writes, and no write fails. The options below were compared by reasoning, unless they have figures.

## Reservations
| Option | Result |
|---|---|
| Store each reservation in the Raft log | The size of a thin volume changes all the time, so the log would need updates |
| The learner preallocates its copy | It protects the copy, but the guests lose the space, and the controller still cannot plan |
| **Derive them from the learners and the last reports** | No new stored state. A new leader finds them from the unsettled volumes |

A reservation is the source's data less what the target reports of it. The target's free space comes from the same report, so a
byte is either used or reserved.

## Levels
The steps of 85, 90 and 95% give a copy one step of hysteresis: it starts if it ends below 90%, and is abandoned only if it would
end above 95%. Percentages of the capacity were the first idea. They would stop every rebuild on a laptop whose disk is 92% full of
other files, so the base is the server's own files plus the free space. On a 1.5 GiB disk, writes already fail at 80%, so each level
is also a sixteenth of the write reserve above the last.

A catch-up must not obey these levels. Otherwise one restart in a cluster at 96% would leave its volumes degraded, and a second
would make them unavailable, so that nobody could trim. It may take half of the remaining room, which never reaches `full`.

## One full member
The primary holds a write for a quarter of the failure timeout, because a backup's flag is only as fresh as its last acknowledgment.
Then it detaches the full backup. A full primary is handed over by the controller. Two things followed from that:

- An evicted replica misses the trims that would free its server, and no session could start on a full disk. In a cluster of three,
  that server stayed full for good. A catch-up is now admitted to a full server if its learners' surplus would end the shortage.
- The controller's report is up to half a second older than the eviction. In the simulator, the replica was promoted and evicted five
  times in that half second. It now starts with the longest backoff.

## Balancing
The first load was a server's data plus the mean replica size for each replica. On nearly empty servers, one volume of 32 MiB among five
small ones gave replica counts of 2, 2, 2, 4, 4 and 4, though the bytes did not matter at all. Each replica now weighs its data plus
an equal share of the cluster's free space.

That run also made 13 moves where 9 suffice. Moves finished faster than reports arrived, so a replica that had left still counted, and one
that had arrived did not. The ledger now keeps both corrections until a report shows them.

After a year of failures (`tervol-fleet year --servers 400 --volumes 6700`, one seed):

| Automatic balancing | Replicas per server | Most primaries | PB copied | Seconds below two replicas |
|---|---|---|---|---|
| Off | 0 to 54 | 29 | 0.77 | 2.28 |
| **On** | 47 to 51 | 18 | 0.88 | 2.02 |

## Over-commit
The default is unlimited. A volume of 16 TiB on a 20 GB disk is a ratio of 800, and 200 clones of one image on small disks are above
100. Both are documented uses, and a ratio that admits them protects no production cluster. The levels protect the guests
whatever the ratio is. A repair may exceed the limit, because it adds nothing to what the cluster has promised.
