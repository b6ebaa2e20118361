# Slowing only the writer that outruns background work

Three kinds of background work can fall behind a writer: the reclamation of dead space, table merges, and checkpoints. In 0.3.1 each had a cliff, which
volumes of a few GiB hide. The figures are single runs of local clusters on a machine with two to four times more runnable threads than cores. Trust the counts and the
large ratios. The old binary was a release build, and the new one a development build with assertions.

## Dead space that was not dead

A write does not read the table, so any write to a region with a page counted as dead until a merge. With one block per region, merges cannot keep up, and the
excess delayed every WAL batch of the shard.

| Option | Verdict |
|---|---|
| Unpaced merges | A model tester found no gain: a page per write stays the limit |
| Scale the unexamined writes by the dead share of the last merges | Rejected on paper: a snapshot invalidates the sample just when it matters |
| Delay only for what merges have confirmed, or on a filling disk (chosen) | Unexamined space is at most the writes of one merge pass |

The excess is now kept per replica, and the delay moved from the batch to a queue before the WAL, in which only its causes take turns.

| 200 GiB, thin, 5,000 writes/s after a snapshot | Its writes/s | A neighbor's write p50, ms |
|---|---|---|
| 0.3.1 | 2,290 | From 5 to 21 |
| New | 5,000 | 6 to 7.5 throughout |

The first version also took the urgency from reclamation. The test with hanging merges then exceeded its bound by 0.9 MB, because old index files waited for paced punches.
Unexamined space therefore still makes punches unpaced and large writes overwrite in place.

## Merges that their own writes paced

Merges shared the pacer of checkpoints, 1.5 times the WAL's rate, and need a page read and a page write for nearly each guest write. Writes stopped at the limit of the deltas, which
lowered that rate further. A late merge is now unpaced and runs three steps at once, and a hyperbolic delay before the limit settles at its rate.

| 32,768 regions, scaled deltas, depth 64 | Writes/s after 20 s | p99, ms | Longest wait, ms | Elections |
|---|---|---|---|---|
| 0.3.1 | 3,300 to 5,200 | 89 to 211 | 338 | 5 |
| Four steps at once | 5,600 to 7,300 | 22 to 34 | 350 | 0 |
| And an earlier delay for late index rewrites | 6,400 to 7,500 | 22 to 33 | 299 | 0 |
| The same with a WAL of 256 MiB instead of 64 | 5,700 to 7,200 | 24 to 58 | 94 | 0 |
| Three steps at once, WAL of 64 MiB (chosen) | 6,400 to 8,300 | 19 to 29 | 232 | 0 |

The wrong guess was that the remaining waits came from the steep end of the rewrites' curve. The new metric of a full WAL and the larger WAL showed that they were checkpoint rounds. Their index
rewrites shared four compute threads with the merges, which now leave one. The earlier delay stayed, because a rewrite frees nothing before its end; it has no measured gain.
The new rates are those of saturated cores. A page per write remains the design's limit, and only a second level of deltas on disk would lift it.

The default memory now follows the disk. A fixed share of the machine's memory would be wrong with several servers, and a lock file that counts them would make the first one
to start too large. The disk's share of all disks needs no coordination. Its gain was not measured again; a scaled model of 4 TiB had given 5,300 to 7,900 writes/s with 1 GiB, and
18,000 to 27,000 with 8.

## Checkpoints behind bulk reads

A write that waited for the WAL was no foreground request. After 0.1 s the store seemed idle, and proofs kept 6 MiB of reads ahead of each step of the checkpoint.
Such writes now count as guests. Holding all bulk reads whenever a round limits writes was rejected on paper, because a saturating guest would stop rebuilds. They are held only
after 10 ms without a batch, and only while the checkpoint has a transfer in flight, so neither can wait for the other.

After a restart of the switch under eight volumes on disks of 12 MB/s, three guests of 0.3.1 stalled for 15 s. With this change alone, three runs had no stall, one of 2.4 s, and several of up to 7 s. Evictions of the last backup cause such stalls too.
