# No command confirmed a grant removal that had timed out

**Found by** a model tester. With a dead server of a volume whose snapshot the gateway had read, `grant remove` timed out. A repetition failed at once with
"has no grant", whether or not the servers enforced the removal.

**Cause.** The command line sent no request for a missing grant.

**Fix.** It sends the request, which waits for the servers, and reports its timeout. That wait now also covers volumes whose snapshots were deleted.

**Not changed.** The first timeout is correct. The controllers cannot distinguish a dead server from a partitioned one, which still serves snapshots, including
those whose deletion it has missed.

**Cost.** While a server is down, a mistyped gateway name can take 10 s to fail.

**Test.** `report_pending_enforcement_in_repeated_grant_removal`.
