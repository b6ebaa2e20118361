# Mass starts

## Problem

A clone started where its image was, and moved later. So 200 clones booted from three of twelve servers, and those servers were then taken for slow ones.
Each move proves the whole image on its target, and placing a clone read all its siblings on each candidate server.

## Limit

1,000 boots of a 512 MiB image read 25 GiB and write 3 x 4.9 GiB. Nine copies of the image add 4.5 GiB. Spreading the clones afterwards takes
2,250 moves, which read 1.1 TiB. So the image has to arrive before its clones.

## Spreading

Only the last option was built.

| Option | Assessment |
|---|---|
| A command that copies an image in advance | Users must know about it, and an image without a clone needs a membership of its own |
| A clone reads from another server until its image arrives | The boot's reads still come from three servers |
| One more server whenever all are crowded | 1,000 clones take 185 copies in sequence |
| **The servers double whenever all have 16 clones, and new clones wait** | Six rounds for 1,000 clones, and at most twice the space. A copy is the move of one backup of the newest clone, so there is no new command or stored state |

The wait ends 10 s after the round's start, not after each request's. A large image therefore delays a series of requests once per round.
The leader counts each image's clones per server in memory.

| Wrong at first | What showed it |
|---|---|
| A request waited for the start of a round only during its first 2 s | Requests that had waited for the first round skipped the second: 50 moves and 20 handovers for 200 clones |
| Only the newest clone starts a copy, so no two start at once | A newer clone can get its primary before that move commits: 13 servers instead of 12 in the simulator |
| A server with a 17th clone moves one away at once | The next clones would have evened the counts: 17 moves and 5 handovers for 200 clones. Such moves now wait for the cloning to end |

## Busy servers

During a boot on a loaded machine, servers reported mean disk delays from 5 to 124 ms at similar loads, and loss on a loopback device.

| Rule | Replaces |
|---|---|
| A slow server's excess delay must exceed its peers' whole delay times their queue length, which is their waiting time over their lowest delay, up to 16 | Two rules for queues at disks only |
| A primary moves only to a server whose delays are shorter | |
| A retransmission that the receiver reports as a duplicate is no loss | |
| While the timers of all backups are 1 ms late on average, only the failure timeout replaces a silent primary | |

The last rule lengthens a real failover on contended hosts from 0.2 s to about 1 s. A crash is still found at once. The gains of these rules were not measured separately.

## Results

`tervol-harness mass-start` with 12 servers on tmpfs, one run each. Builds kept the load average of the 32 cores at 20 to 120, so **the times are noisy**.

| Clones | Version | Created, s | Booted, s | Busiest server over the mean | Elections | Finished moves | Bystander's p99, ms |
|---|---|---|---|---|---|---|---|
| 200 | Before | 1.8 | 15.1 | 4.08 | 124 | 24 | 7.4 to 31 |
| 1,000, writing 2 MiB each | Before | 17.3 | 48.4 | 1.29 | 137 | 323 | 8.0 to 104 |
| The same through the API, at a load of 120 | After | 9.0 | 47.9 | 1.10 | 0 | 9 | 7.6 to 184 |
| 1,000, writing 5 MiB each, at a load of 70 | After | 9.5 | 42.7 | 1.09 | 0 | 9 | 10 to 122 |

Through the API, the two rounds took 7 of the 9 s. The other 950 clones took 2 s, and attaching all of them 1.3 s.

## Left open

- The bystander misses its target of three times its usual p99. Where its requests wait was not traced.
- All clones of an image use one shard per server.
- An image whose copy takes over 10 s still spreads by moves, each of which reads the whole image.
