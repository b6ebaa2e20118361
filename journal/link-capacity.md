# Finding a link's capacity without delaying guests

## Problem

With the virtual queues of [rebuild-pacing.md](rebuild-pacing.md), the main job's p99 ratio was 2.2 to 3.4, and one local
network storm in four met its goals. Three changes of constants had gained nothing, and nobody knew where the tail came
from. Rebuilds on saturated one-core machines ran at the minimum of 1 MB/s.

Unless stated otherwise, figures are single runs on 8-core virtual machines that hold the whole cluster. Their p99 without
a fault ranged from 2 to 24 ms, so only comparisons on one machine count.

## Where the tail came from

Each server traced its messages and every turn of its event loop that took over 1 ms. The short main job at 0fa271a:

| p99, ms | Without a fault | During the rebuild |
|---|---|---|
| An append, from the primary to the backup | 1.2 | 2.1 |
| On the backup, including its WAL write | 1.1 | 2.3 |
| The acknowledgment | 0.7 | 1.7 |
| The guest's write | 2.7 | 5.8 |

No one stage was the cause, which is why each earlier change alone had shown nothing. Then one suspect at a time:

| Experiment | p99 ratio | Conclusion |
|---|---|---|
| All data on tmpfs | 1.6 to 3.0, against 1.6 to 2.2 | Not mainly the disk |
| No polling; compute threads at idle priority | 1.8 to 2.8; 1.7 to 2.3 | Not the scheduler |
| The drain rate fixed at 52 of 62.5 MB/s, alternating | 1.54, 1.84, 1.06, 1.41, against 2.05, 1.55, 2.05, 3.03 | The search for the limit |

The old search crept up by 0.6% per 50 ms after each decrease. A link within a few percent of its capacity never refills its
shaper's burst allowance, but shows no standing queue either, so each approach delayed guests for about half a second. It
also underestimated the capacity, and so came back two or three times per link within the first seconds.

## Options

A throwaway event model of the network storm (five servers, six queues per write, the real pacer) ranked the options
without noise. It gave a p99 of 5.5 ms without the fault, where real runs had 5.6 to 5.9.

| Variant in the model | Write p99, ms | MB/s per target |
|---|---|---|
| One server fewer, no rebuild | 5.9 | |
| Capacity from one standing queue, a 32 KiB window, a margin of 12% | 8.2 | 9.9 |
| A probe ends when its rate is not used, and needs half a second of use to start | 8.1 | 9.8 |
| A 16 KiB window, and 0.5 ms of queue instead of 1.5 | 7.2 | 10.0 |
| The same with a margin of 18% | 7.0 | 9.4 |
| Four lanes per server with 16 KiB; with 8 KiB | 7.8; 7.1 | 10.0; 10.1 |
| The rate fixed at 23 of 25 MB/s, which no search can beat | 6.8 | 10.1 |
| Fixed at 22: the default credit; 0.3 ms; 0.1 ms with a 0.1 ms timer | 6.7; 6.6; 6.9 | 9.1; 8.6; 9.0 |

The window mattered more than the search's details, because it is what can reach a learner's link after the guests have
filled it. A finer timer gained nothing, so it was not built. Real storms:

| Variant | Worst p99 ratio | Worst p99.9 ratio | Time over the limit |
|---|---|---|---|
| 0fa271a | 2.2, 2.6 | 3.0, 3.9 | 1.50, 1.43 |
| Capacity from one standing queue | 2.4, 2.4, 2.0 | 2.7, 4.6, 2.7 | 1.29, 1.29, 1.57 |
| A 16 KiB window, a margin of 18% | 1.7, 2.2, 1.3, 1.5, 2.1 | 2.2, 2.1, 1.5, 1.5, 2.2 | 1.28, 1.39, 1.76, 1.50, 1.42 |
| 8 KiB and four slots | 2.2, 2.0, 1.6, 1.9, 1.9 | 2.4, 2.8, 1.4, 2.3, 2.3 | 1.28, 1.29, 1.32, 1.41, 1.29 |
| For reference, 1 MB/s per server | 2.4, 1.8, 1.6, 1.2, 1.7 | 2.4, 1.8, 2.2, 1.4, 1.7 | |

The last two rows hardly differ: what remains is the loss of a server and the noise of a worst-of-50 statistic. The margin
then went to 24%, at which storms took 1.34 to 1.59 times the limit, and back to 20%.

Rejected on paper: probing in the background before any failure, which moves the cost into the baseline and needs dummy
traffic; and a send time in every append, which would show whose link is full but costs every write.

## Wrong guesses

- *The smallest window is always best.* It halved an unthrottled rebuild under load (15.7 s against 7.1 s). The window is
  now small only where a queue has shown that the link is slow.
- *The delay threshold held rebuilds at 1 MB/s on busy machines.* It was the window, 32 KiB over round trips of 20 to 40 ms,
  and the first version of the new pacer made that worse: 0.15 to 1 MB/s. Window, threshold and the virtual queue's credit now
  follow the round trip that guests have without a rebuild.
- *Any run of delayed chunks is a queue.* A receiver that wakes every 25 ms produces one too, and each lowered the rate again,
  from 17 to 6 MB/s in the pacer's test. Behind a link the delay stays or grows; in a batch it falls.
- *A queue at the current rate means that the rate is too high.* Between separate machines such reports lowered it from 13 to
  10 MB/s in 15 s. Between probes they may now take off 8% at most.

## The result

The short main job on an idle 32-core machine, alternating. The newer commit includes changes of the store and the transport.

| | 0fa271a | 8e8e3b3 |
|---|---|---|
| `p99_ratio` | 1.94, 2.81, 2.36, 2.66 | 2.00, 1.74, 2.39, 2.69 |
| Write p99 during the rebuild, all volumes, ms | 3.9, 6.8, 5.1, 5.7 | 4.8, 4.3, 4.1, 4.0 |
| `p999_ratio` | 1.91, 1.98, 1.90, 1.98 | 2.16, 2.21, 2.69, 2.19 |
| `unaffected_p99_ratio` | 4.0, 3.5, 3.3, 3.4 | 3.1, 2.1, 2.1, 1.4 |
| Full redundancy, s | 20.7, 12.2, 10.9, 10.5 | 11.3, 23.1, 10.9, 18.6 |

The headline's ranges overlap, so no gain is established for it. Storms did improve.

## Links that get slower gradually

On 12 separate machines the tunnel's delay grows with its traffic, so there is no limit to find. Each step that helped rebuilds on
busy machines made guests slower here:

| Version | Worst p99 ratio | Time over the limit |
|---|---|---|
| The smallest windows (7fef7c3) | 1.9 | 2.7 |
| Windows and credit follow the normal round trip (cb9e718) | 3.1, 3.2 | 2.3, 2.2 |
| Bursts above 4 ms, and no stepwise decrease (b58fb37) | 5.4, 6.9, 3.1 | 1.8, 1.95, 2.55 |
| The same, and the bulk rate falls while appends take 1.35 times their normal time plus 1.2 ms (bba9820) | 2.2, 5.0 | 3.0, 3.8 |

The last variant also gave six local storms a p99 ratio of 1.80 to 2.08, against 1.10 to 2.64, in 1.26 to 1.50 times the limit.
It was removed after its two runs on separate machines, before those local figures existed, and it was not run in disk storms or on
saturated one-core machines. It is the most promising next step.

## Evictions while a slow network is full

Filling 200 volumes over those 20 MB/s links evicted 53 and 27 backups without a fault. A trace showed both timeouts: three
seconds without a message of one volume, whose heartbeats queued behind other volumes' data, and one second without any message
of the peer. The first is now ten seconds while the connection shows a backlog. Six later fills evicted 10, 0, 3, 9, 12 and 8.
Why a whole peer is silent for a second there was not traced.
