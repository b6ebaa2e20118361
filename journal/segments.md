# Whole-volume replicas or segments

## Problem
A replica is a whole volume, so its rebuild has one source and one target. Segments of 16 GiB, each with its own three servers,
would rebuild a volume of 200 GiB 13 times faster. They would also need a log per segment, and snapshots across logs.

## Method
`tervol-fleet year --duration 30days --rebuild-rate RATE --uplink-rate RATE --segments 1` and `--segments 13` run the controller's own
logic for 2,400 servers and 40,000 volumes of 100 GB, with [the assumed failure rates](first-release-scale.md#a-year-of-failures).
All six runs have the same failures, from one seed. The figures are scaled to a year.

- 370 MB/s is the measured rate of an unthrottled rebuild, and 25 MB/s that of the throttled experiments. Concurrent copies share a
  server's rate. The limited uplink gives the rebuilds of a rack of 40 servers 1,250 MB/s in each direction.
- A volume is below three replicas, or stalled, while any of its segments is. A stall is a failed primary or a lost quorum.
  Planned handovers take no time in the model.
- No run loses data, so the probability is an estimate: the time on two replicas, times the rate of losing one of them, times the
  probability of losing the other during a mean rebuild. It assumes independent disks, so only its ratios mean much.

## Results
Per volume and year. Each cell has the value for whole volumes, and then for segments.

| Figure | 370 MB/s | 370 MB/s, limited uplink | 25 MB/s |
|---|---|---|---|
| Mean rebuild, s | 389; 37 | 649; 101 | 5,058; 476 |
| Minutes that a block is below three replicas | 67; 72 | 85; 93 | 174; 119 |
| Minutes that the volume is below three replicas | 67; 894 | 85; 1,111 | 174; 1,438 |
| Seconds below two replicas | 0; 0.22 | 0; 0.24 | 0.17; 1.54 |
| Loss probability, 10⁻¹² | 1.3; 1.8 | 2.7; 6.0 | 43; 36 |
| Stalls | 4.6; 59 | 4.6; 59 | 4.6; 59 |
| PB that the fleet copies | 27; 39 | 23; 32 | 7; 29 |

## Decision
Replicas stay whole volumes. A segmented volume depends on 13 times as many servers, so it stalls 13 times as often, and its
shorter rebuilds only cancel its greater exposure. With a limited uplink they do not even that. Segments help where single rebuilds
are slow, and then by a third of a block's degraded time and a sixth of the risk.

The guess that segments would cut the time below three replicas was wrong. Every outage first waits for the replacement delay of five
minutes, and most failed servers return soon. The other reasons for segments remain: volumes larger or busier than one disk.

Thirty days hold about 800 server outages, but only a few of racks. The time below two replicas and the effect of the uplinks are
therefore rough, and a difference of 10% between two cells is not established.
