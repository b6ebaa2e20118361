# Plain or copyset placement

## Problem
Partner placement put two replicas of each volume on neighbors in the ring of server IDs, so that volumes shared connections. It served
one figure, the scaling on one-core machines, and needed special cases in placement, elections and handovers.

## Measurements
`tervol-fleet year --seed 0`, `1` and `2`: 2,400 servers, 40,000 volumes, default options, without automatic balancing. A copyset here is a
fixed group of servers. A volume stays in its group unless no server of it qualifies. The commit "Add copyset placement for a comparison
in the year model" has the variant, and the next one removes it. An incident lasts while any volume has fewer than two replicas.

| Placement | Minutes below three replicas | Seconds below two | Incidents | Volumes in the largest | Most replicas on a server |
|---|---|---|---|---|---|
| Partners | 143, 137, 153 | 0.20, 0.82, 0.54 | Not measured | | |
| **Plain** | 143, 137, 153 | 0.34, 0.56, 0.83 | 80, 64, 75 | 3, 7, 5 | 59, 60, 62 |
| Groups of 24 | 144, 139, 155 | 0.45, 1.12, 0.53 | 32, 22, 21 | 12, 12, 15 | 69, 72, 69 |
| Groups of 6 | 155, 157, 169 | 0.83, 0.92, 0.63 | 9, 7, 4 | 28, 24, 26 | 144, 104, 98 |

Times are per volume and year. The mean is 50 replicas per server.

Small groups have a tenth of the incidents, but the largest is five times as large, and a volume is no safer. Their rebuilds queue for the slots
of five servers, so volumes are degraded 11% longer. They also fill unevenly, which the ledger of space would have to undo.
Plain placement is at least as good on every figure that a single guest sees, and has no rule of its own.

## What the removal costs
The year model shows no cost: the seconds below two replicas differ less between partners and plain than between seeds.
Throughput was not measured again. On 24 one-core servers, partners without deferred backups had given 1,233 and 1,424 requests/s per
server, against 1,174 and 1,352 for plain placement ([fleet scale](fleet-scale.md)). So the removal costs about 5% there.
