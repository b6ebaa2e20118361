# The cost of idle replicas

## Problem
500 idle replicas may cost a server 5% of a core. With two peers they cost 2.1%, which hid the problem: there, all heartbeats
share two system calls. In a fleet, two servers share about one volume. `size-limits idle-replicas --peers 199` shows that case.

## Steps
One run each on an 8-core machine that also runs the 199 peers. The figures include the scrub of 8 MiB/s.

| Step | Not attached | Attached |
|---|---|---|
| Five heartbeats and five gateway pings per second and volume | 19.3% | 21.6% |
| After 3 T without a request, one of each per 2 T | 6.1% | 7.2% |
| Quiescent replicas are advanced 4 times per second instead of 20 | | 5.6%, 5.6%, 5.4% |
| One per 4 T (on another machine) | | 4.0%, 4.0% |

Heartbeats per pair of servers, the first design's plan, were rejected by counting: they save nothing when pairs are as many as
volumes. Stopping heartbeats altogether would leave a silent backup of an idle volume unnoticed.

Both ends infer quiescence from their traffic, a backup 2 T earlier than its primary, so no message announces it and no loss can
make them disagree. It affects no safety rule.

[A shard with over 100 replicas](many-replicas.md) shortens these times.

## Cost
A silent server whose volumes are all idle is suspected after up to 5 T instead of 1 T. To limit that, the controller fails over
all primaries of a silent server once any one is suspected. A request ends quiescence at once, so it waits no longer than before.
