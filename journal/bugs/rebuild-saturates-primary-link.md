# A rebuild saturates the link of a busy primary (open)

**Found by** a model, with the flow-control matrix: `link-priority-aged-heavy-1500` had a write p99 above 6 s in two of three runs.

**Cause.** A failover can put several busy primaries on one server. Its link carries their writes while a volume is degraded, but not the additional copy
for the learner. Pacing slows only the base lane, and no primary moves because of its link's load.

**Fix.** None was attempted. Elections and balancing would have to weigh each volume's write rate against the link's capacity.

**Test.** `keep_write_latency_below_one_second_during_rebuild` in `tests/write_latency.rs` of `tervol-sim` is an expected failure. In eight of eight seeds the
p99 was at most 30 ms without a fault, at most 44 ms while degraded, and 2.1 to 2.4 s during the rebuild, which was unfinished after 20 s.
