# A rebuild saturated the link of a busy primary

**Found by** a model, with the flow-control matrix: `link-priority-aged-heavy-1500` had a write p99 above 6 s in two of three runs.

**Cause.** A failover can put several busy primaries on one server. Its link carries their writes while a volume is degraded, but not the additional copy
for the learner. Pacing slows only the base lane, and no primary moves because of its link's load.

**First fix.** If a server leads a busy volume with a rebuild, and its round trips have grown by 10 ms, the balancer hands over one of its other busy volumes per round.

**Cost.** One handover's pause for that volume. Latency rises until the next round, which is up to 2 s away.

**What it left.** A link stayed saturated if the rebuilt volume alone exceeds it, or if the other busy volumes are degraded too or have no much less busy backup.
`keep_write_latency_below_one_second_during_two_rebuilds_from_one_primary` was an expected failure: in eight seeds the p99
was 27 ms while both volumes were degraded, and 2.1 to 2.2 s during their rebuilds.

**Second fix.** [Primaries move by predicted traffic](../rebuild-planning.md), before the sessions start. Both tests pass.

**Test.** `keep_write_latency_below_one_second_during_rebuild` in `tests/write_latency.rs` of `tervol-sim`. The p99 during the rebuild was 2.1 to 2.4 s in eight seeds.
With the first fix it was 0.28 to 0.42 s in 15 of 16 seeds, and 0.999 s in the other.
