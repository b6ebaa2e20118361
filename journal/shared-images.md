# Sharing the image of many clones

## The problem

All clones of an image started on its three servers, and each rebuilt replica was a full copy: after one failure, 114 MiB
became 3,320 MiB. A source kept every block of a cloned snapshot, so 40 generations of a 16 MiB volume kept 660 MiB.

## Copying an image once

The difficulty is that a clone's live blocks are not the whole image. It has overwritten some, and its sibling needs exactly those.
Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| The image as a replicated object of its own | A second membership, rebuild and proof, with more than three members |
| Rebuilds fill a partial shared layer, and the learner tells the source which blocks it has | Exact, but adds a negotiation to the base lane, proof state per block, and an order between the checkpoints of two replicas |
| Start from a sibling's partial copy, and recopy the regions whose digests differ | A few MiB of random writes touch every region |
| **Each clone keeps the image as a hidden first snapshot** | The ordinary rebuild copies and proves all of it. A sibling then starts with that snapshot's LSN as its watermark, as a returning server does. No new message on a lane, and no new stored structure |

Snapshot IDs are unique in a cluster, so a learner needs no instruction: it looks for its first snapshot in the other local replicas.
The same rule lets a source inherit from its own clone. The controller only makes learners wait for the one with the lowest replica ID on their
server. That order survives interruptions and leader changes without any stored state.

Wrong at first: a waiter gave up at once on a copy whose volume had no primary. The handover of a planned move then caused a second copy, in
one of seven simulated runs.

## When the image stops paying

A hidden snapshot keeps blocks that no guest can read. Dropping it with the source's snapshot would end the sharing just when a farm rotates
its images. Keeping it forever frees nothing. So after the snapshot's deletion, a clone drops the image once it is the last to keep it, or
has overwritten half of it. On either side of that threshold the cost is at most twice the optimum.

## Freeing blocks of ancestors

| Option | Assessment |
|---|---|
| Flatten a clone when its source is deleted | One mechanism, but each generation copies the whole image, and freeing space would need space |
| **Drop the versions that all descendants have overwritten** | Uses the table merge. It forces a checkpoint of the descendants first, so overwrites are collected for a checkpoint interval |

An ancestor without versions leaves the chain. One that keeps a single block or tombstone stays, and costs each read a lookup; `volume flatten` is the remedy.

## Spreading

A clone starts where the image is, and ordinary moves spread it. Later, the image was [copied ahead of its clones](mass-starts.md). The limit of 16 clones per server is a judgment, a third of a
typical server's replicas, and was not measured against other values.

Wrong at first: learners counted toward a server's crowding. A new server then looked crowded as soon as its first clone was promoted, moved that
clone away with the image, and received the image seven times. Only members count now.

## Results

One run each, on one 8-core virtual machine with file systems in memory and an optimized development build. The first two cases ran beside the 40 generations.

| Case | Result |
|---|---|
| 200 clones of a 1 GiB image on 12 servers, each with about 100 blocks of its own | 374 moves ended 58 s after the first clone, with 46 to 62 replicas per server. Nine servers received 1,030 to 1,040 MiB each |
| Then the server with 62 replicas is killed, with a replacement delay of 3 s | Redundant after 7.2 s. No target received more than 3 MiB, and no guest had an error |
| The same, with the source deleted just before the kill | Redundant after 7.4 s; at most 3 MiB per target |
| The same, but a server with 187 replicas is killed while the first copies are running | Redundant after 39 s. Nine servers received 1,043 to 1,053 MiB each in total |
| 40 generations of a 16 MiB volume | At most 176 MiB per server at the five samples, and 16 MiB once idle |
| 16 clones of a 128 MiB image on four servers, one killed | The target grew by 128 MiB |
