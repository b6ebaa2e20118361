# Thousands of replicas on one shard

## Problem

All clones of an image share a shard, so one thread can have 3,000 replicas. The test has three servers with 3,000 volumes, 1,000 writes/s in total and a crash of 2 s.
Each volume writes every 3 s, so none was quiescent. Before kept members, the crash caused 3,000 catch-ups that ended at three per second.
With kept members they counted after 4 s, but the verification read 30 replicas per second, and the shard was saturated even without a fault.

## Where the time went

The profile was flat. These are the shares of the shard's samples, and the work behind them:

| Share | Work | Per second |
|--:|---|---|
| 35% | `run_due_work` and the lookups of its replica | 60,000 ticks, 10,000 heartbeats and their answers, 5,000 pings from gateways |
| 30% | The store's scans of all replicas | Ten sums every 10 ms for the maps' limits, four passes every 20 ms for reclamation |
| A further thread, 20% of a core | `fstat` of each replica that had a task | Up to 150,000, while all replicas waited for their checkpoints |
| Not visible in a short profile | Each replica's metadata check decoded both copies of the manifest | Quadratic: 3,000 times 1.5 MB |

The gateway visited all 1,000 attachments at each one's tick, so it did little else.

## Options

| Option | Verdict |
|---|---|
| A deadline per replica, in a timer wheel | Rejected. A primary has over 20 timers in as many modules, and a forgotten one is a hang that only a rare state shows |
| Cached totals, and scans of only the changed replicas | Rejected. In this load all replicas have changed |
| Short idle times on every shard | Rejected. It would delay the detection of a silent server with few volumes, whose heartbeats are its only traffic |
| Periods that grow with the replica count (chosen) | Up to 100 replicas nothing changes. Beyond that, some volume nearly always talks to each peer, and the controller fails over all primaries of a server together |

| Rule | With 3,000 replicas |
|---|---|
| A replica becomes quiescent after `3 T × 100 / count`, and a gateway's attachment likewise | One heartbeat per write, instead of 15 |
| A tick advances 100 active and 100 quiescent replicas, or a 4th and a 40th of them | A quiescent one every 1.5 s, and no burst of 3,000 |
| A link to an absent member is quiescent while its server is silent | A long absence costs no ticks |
| A failed dial is delivered only to active replicas, and schedules none | It had run all replicas, once per lane and attempt |
| A store's scan pauses 100 µs per replica, unless space or memory is short | Every 0.3 s |
| A scan starts a bounded number of checkpoints for their age, and manifest writes pause | Replicas that were created together no longer checkpoint together |
| The manifest is checked 16 times per pass, and always for `volume verify` | |
| A verification step of a small replica counts as 4 regions instead of 64 | 32 steps at a time |
| A gateway rounds its ticks to 2 ms per 100 attachments | 50 visits per second |

A tick of 50 ms becomes up to 200 ms on such a shard. A guest that a stalled backup paces can wait that much longer.

## Results

One run each, with development builds on 32 shared cores at a load average of 35 to 80. Only the large ratios are dependable.

| Build | Write p50; p99, ms | Longest wait at the crash, s | Healthy after the start, s |
|---|---|---|---|
| Before kept members (release build) | 66; 371 | 1.4 | 2,820 volumes degraded after 62 |
| Kept members | 48; 251 | 1.4 | About 1,800 verifying after 62 |
| Idle times, the quiescent sweep, the scans, the manifest and the steps | 30; 286 | 2.1 | 8.6 |
| All rules | 3.9; 48 | 0.6 | 8.4 |
| All rules, 30 volumes | 1.5; 8.6 | | |
| All rules, in a second run at a load average near 90 | 18; 220 | 1.3 | 9.6 |
| The same with 1,000; 100; 30 volumes | 5.3; 78, and 2.4; 21, and 1.4; 8.2 | 0.3; 0.07; 0.05 | 3.1; 1.1; 1.0 |

Of the 8.4 s, the start itself takes about 3. No run with kept members had an eviction.

**What remains.** The p99 is still 6 to 27 times that with 30 volumes. The likely causes, which were not measured one by one, are steps that visit all replicas at once:
the heartbeat to the controllers twice a second, the store's scans, and the encoding of the manifest. They would have to be sliced.

**Wrong guess:** that the first group of rules would also shorten the waits. After the crash, every primary had a link that was not quiescent, and the gateways' visits were quadratic.

**A latent bug.** A silent backup counted as alive for 10 s after a pause of its primary, because a pause excuses silence. If its absence had just timed out, the primary took it for
one that awaits a rebuild, and shrank the set to itself. A tick had always renewed the ping first, and the slower sweep exposed it in `keep_last_backup_through_each_limit_of_an_absence`. That decision now needs a recent message.
