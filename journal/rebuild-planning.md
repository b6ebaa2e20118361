# Planning rebuilds by load

## Problem

A degraded volume's primary sends each write once, and twice as soon as it has a learner. A link that carried a failover's result could therefore
[saturate when the rebuild started](bugs/rebuild-saturates-primary-link.md). The first remedy waited for a queue of 10 ms, moved one volume per 2 s, and never a degraded one.
Targets were chosen by their number of learners, whatever the sizes.

## Primaries

The gateways already report each volume's read and write rates. A server's predicted egress is the reads plus twice the writes of the volumes that it leads.
The balancer lowers the largest of those greedily, from the eviction on, so the replacement delay usually covers the handovers.

| `tervol-sim matrix`, p99 ratio; time ratio | Without | With |
|---|---|---|
| Guests use 80% of the busiest link, seed 1 | 2.36; 2.50 (125 ms) | 1.44; 2.04 (51 ms) |
| FIFO, seed 2 | 1.34; 1.33 | 1.28; 1.36 |

- Choosing by load in the election was rejected. Of two survivors, the one with the longer log must win, and a busy volume's logs rarely end together.
- The rule ignores the link's capacity, which may be unknown. An unnecessary handover costs one pause, at most once a minute per volume.
- Volumes that it has moved are exempt from evening out the numbers of primaries until no learner remains, or for an hour. The two rules would otherwise alternate.
- **The first build had no effect in the simulator,** whose gateways sent no reports. They do now.
- Disk load is not predicted: every member stores every write, so a handover moves only reads.

A kept member is no learner, so the first build with kept members began its handovers only at the placement. A simulated p99 then rose to 2.1 s. A volume with a kept member now counts as degraded, and may hand over.

### Which handovers help

On [47 machines](storm-on-machines.md), whose links were 19% used, each election was compared with the volume's writes in the 10 s before and after it. The figures are medians.

| Cause | Count | p50 after over before | p99 | Longest write around it; 3 s earlier, ms |
|---|--:|--:|--:|---|
| Handover | 169 | 1.01 | 1.00 | 66; 34 |
| A primary much slower than its peers | 29 | 0.62 | 0.52 | 88; 65 |

So those handovers only cost. On full links they are needed: without them, the simulator's `link-priority-aged-heavy-1500` had a p99 of 153 ms instead of 43, and `link-fifo-full-steady-1500` 14.1 instead of 11.8 (seed 3).

| Rule | Verdict |
|---|---|
| A share of the link's capacity | Rejected: an interface of 10 Gbit/s carried 150 MB/s |
| A share of the most that the server has ever sent | Rejected: a link can become slower, and a new leader knows no peak |
| **At least half of the busiest server's predicted rate** | Chosen. It needs no capacity. Both simulated cases have the same figures as before. With unequal links, a slow one is left to the comparison of servers |

## Targets

A target is chosen by the bytes that it has yet to receive, in units of the new replica. Busy guests counted as up to two more learners, and now only break ties,
because the pacing protects them and the target with the most data sets the storm's time.
