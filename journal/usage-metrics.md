# Usage and history per volume

**Problem.** No metric named a volume or a tenant, so nobody could bill I/O. `top` covers 2 s, so nobody could explain yesterday's latency. A build job logs about seven events,
so 1,500 jobs pushed a failover out of the event log. The options below were compared by reasoning. Only the chosen ones were built.

## Where a request counts

| Option | Verdict |
|---|---|
| In the gateway's core at its completion, where `top` counts | The first plan. A graceful restart repeats the reads whose results wait in a mailbox, restores writes without their kind and length, and the NBD server reads evicted replies again. Each miscounts |
| At its submission | Exact after skipping repetitions, but it bills the failed writes of a fenced guest |
| In the NBD server, when it queues the reply (chosen) | The request's header survives a restart, and leaves `in_flight` exactly once |

The totals belong to the runtime and are keyed by name, because the next attachment of a volume may get another shard. The latency histograms use the arrival times that the
gateway's own histograms need. So they omit a write that spans a restart, and include a repeated read.

## The ends of a series

Prometheus never sees what a counter gains after its last scrape, and `increase` ignores what it had at its first. For a build job of 20 s, that is everything.

- The totals outlast the last connection by 3 minutes, for at most 2,048 volumes.
- A zero at each series' first scrape would help only one of two Prometheus servers, and would be a wrong answer for every other reader.
- A label with the start time would make each lifetime a series of its own, but every query and script would have to aggregate it away.
- So a gauge has the start time, and the manual's query adds up the steps of a counter, or its whole value where that gauge changes.

A crash of the gateway loses the requests since the last scrape. Storing the totals durably would put a disk into the gateway's path.

## The three parts

| Option | Verdict |
|---|---|
| Times in each reply | Exact for reads. A write's disk time is on the backups, so their acknowledgments need it too: two data messages grow for every request, also where nobody has enabled the metrics |
| The leader exports the parts | One scrape has 120,000 series at 40,000 volumes, and each election resets them |
| The servers export their delays per replica | Three times the series, and the second fastest disk must be selected in PromQL |
| The leader answers a gateway's report with the parts that it computes for `top` (chosen) | One message per gateway every 2 s, and no change of the data path |

The parts therefore have the limits of `top`: they are estimates, cover the 512 busiest volumes of a node, and stop without a leader. The histograms and the throttled time do not.

## Labels

They are in the volume's config, so a gateway can export them, and a controller recovery takes them from any running server. One message has all configs of a server, and a frame has
16 MiB. That is why a volume's labels have at most 512 bytes. A key is the value of the label `key`: as a label's name it could be invalid, or replace `instance`.

## Faults in the event log

A larger log only moves the limit, and every snapshot of the controllers contains it. So faults get a third queue. The kind does not identify them: each creation logs an election, and each
clone or planned move logs sessions and promotions. An election counts by its cause. A rebuild's events count from an eviction or a lost vote until the volume is settled.

## Measurements

`tests/monitoring/usage.rs` of the harness runs Debian's Prometheus 2.42 with a scrape each second.

| Injected cause | Queueing, ms | Network, ms | Disk, ms |
|---|---|---|---|
| A limit of 5 IOPS | 197 | 1.1 | 1.1 |
| The gateway's link at 200 KiB/s | 26 | 147 | 3.4 |
| 100 ms on both backups' disks | 0.0 | 21 | 97 |

These are the dashboard's means over 6 s, queried after the causes had ended. Each window includes the end of the previous cause.
All six request and byte counters equalled a checked load's totals through nine reloads, a live migration and a restart of the gateway.
The first billing query failed only in a real Prometheus: `x - y or x` keeps the metric's name on one side, so `sum_over_time` saw one series twice.

The CPU time is that of fio's random 4 KiB reads and writes at depth 32, without polling, in eight alternating pairs of 50,000 requests. It is from a dev build, with three to four runnable threads per core.

| µs per request: median (range) | Without `volume_metrics` | With it | Mean ratio and its standard error |
|---|---|---|---|
| Gateway | 19.1 (15.1 to 23.1) | 19.2 (16.0 to 22.4) | 1.00 ± 0.04 |
| Gateway and three servers | 109 (74 to 125) | 98 (81 to 120) | 0.99 ± 0.08 |

That noise cannot resolve 2%. A copy of the added work, which is two uncontended locks, a bucket search and four additions, took 27 to 32 ns in a loop, with a warm cache. That is 0.2% of the gateway's time.
