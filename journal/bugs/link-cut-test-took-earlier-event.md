# The test of link cuts took an earlier cut's event

`resume_rebuild_after_link_cuts` failed once in CI, because 32 MiB were sent again.

**Cause.** The test, by the cluster's events: three cuts had only two groups of ended sessions. Sessions that had started during the first cut ended just after it was healed,
and the wait of the second cut accepted such an event. So that cut ended no session, the chunks that the proxy had dropped left a gap, and the next session resumed from there.
The failure was not reproduced.

**Fix.** Each cut waits for a session that ends after its trigger. The limit of 5% is unchanged.
