# A known link capacity instead of delay estimators

## Problem

[Several](rebuild-pacing.md) [generations](link-capacity.md) of [estimators](rate-controller.md) found a link's capacity from delays. They needed a margin of 20%, took seconds to
reach a fast link's speed, and mistook scheduling delay for a queue: under CPU contention, a 25 MB/s link counted as 4 to 6 MB/s.

## Roofline

A storm cannot end before its busiest target has received its replicas over what guests leave of its link. That is a time ratio of 1. A write crosses at least
four queues. In a FIFO it can wait for one chunk in each, and with priority queues for one packet.

## Design

The virtual queue stays, and drains at a configured capacity or the NIC's speed. The probes, their two messages and the estimator are deleted.

A token bucket that saves credit for late wake-ups was rejected on paper. The link was idle meanwhile, so spending the credit only builds a queue, and the
same credit hides a burst of the guests. Instead, each shard measures how late it wakes, and sends that much earlier. In the unit test, a shard that wakes every 4 ms
keeps at least 93% of its share.

## Simulated comparison

`tervol-sim matrix`: 6 servers, 24 volumes of 32 MiB, links of 30 MB/s, no CPU costs. Lists are by seed. The right column also has [the traffic balancer](rebuild-planning.md),
both survivors as sources and a guaranteed share of 5%, and its phases are 4 s instead of 8.

| Case | Estimators (de742801): p99 ratio; time ratio | Known capacity |
|---|---|---|
| FIFO, configured | 1.31, 1.43, 1.46; 1.62, 1.57, 1.85 | 1.23, 1.28; 1.31, 1.36 |
| Priority queues | 1.15, 1.13, 1.20; 1.23, 1.20, 1.28 | 1.12, 1.12; 1.16, 1.29 |
| FIFO, no setting | As in the first row | 2.05; 1.39 |
| Shared uplink | 1.87, 2.19, 2.10; 1.43, 1.68, 1.26 | 1.61; 1.73 |
| Guests use 80% | 134, 5.1, 1.9; 1.93, 2.07, 2.17 | 1.44, 1.25; 2.04, 2.87 |

The known capacity by itself, seed 1: FIFO 1.25; 1.32. Priority 1.18; 1.21. No setting 1.79; 1.53. Uplink 1.48; 1.69. Guests at 80% 4.87; 3.04.

**The estimators win one comparison:** the p99 on a slow FIFO link without a setting, where the simulator has no scheduling noise to mislead them. They were
deleted anyway, because one option gives a better result there, and their failure on real processes is a collapse.

| Variant | Case | Before | After | Kept |
|---|---|---|---|---|
| A window of at least two chunks | FIFO | 1.25; 1.32 | 1.32; 1.32 | No |
| A 2.4 ms window and all of the spare capacity | FIFO | 1.25; 1.32 | 1.49; 1.20 | No |
| Chunks of 0.2 ms instead of 0.35 | FIFO | 1.23; 1.31 | 1.18; 1.39 | No |
| Chunks of at least 16 KiB | No setting | 2.05; 1.39 | 4.67; 1.34 | No |
| A guaranteed share of 10% instead of 5% | Guests at 80%, seed 2 | 1.25; 2.87 | 1.27; 2.49 | Yes |
| The same without the traffic balancer, with two chunks | Guests at 80%, seed 1 | 4.87; 3.04 | 11.8; 2.06 | |
| 15% | Guests at 80%, seed 2 | 1.25; 2.87 | 1.35; 2.16 | No: it would overload a link that guests use to 85% |

## Real processes: no valid result yet

The only series, with the changes to background work included, ran with 18 to 52% CPU steal. Three of its six runs exceeded their 110 s. The others were invalid by the rig's own rules:

| Case | Steal | Write p99 without a fault; during the rebuild | Time ratio |
|---|---|---|---|
| `storm-default` | 52% | 3.6 to 6.3 s; 8.3 s | 3.3 |
| `storm-uplink` | 32% | 61 to 239 ms; 6.5 s | Unfinished at 6.5 |
| `convergence-contended` | 18% | 22 to 39 ms; 7.2 s | Unfinished at 2.2 |

So deleting the estimators does not by itself prevent a collapse under heavy steal. In both storms, the lanes waited for their windows while the links were mostly idle. The window counts the
least round trip and the scatter within 20 ms, so it probably misses longer pauses. With a configured capacity, it could follow the mean round trip instead. That is untried.
In the last run, the target received only 17 of 25 MB/s, and the log lane was the limit.
