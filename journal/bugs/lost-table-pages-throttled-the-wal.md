# Lost table pages on a backup throttled its whole shard

**Found by** a model tester, who zeroed a backup's table file.

**Symptom.** The guest fell from 2,600 writes/s to as few as 45, for minutes, and replicas of other volumes were evicted.

**Cause.** The deltas of a region with a lost page cannot be merged. The merge requested no repair, and nothing else reads a backup's pages before the scrub. At the limit of the deltas the WAL stopped, and so did the repairs.

**Fix.** A merge that needs a lost page has its region rescanned, which starts one repair for the whole region. The deltas that a merge has left in such regions count toward no limit, unless a region has
4,096 dead ones. Groups are evicted, so they need no more memory. Repairs do not wait for the limit of the deltas.

**Failed attempt.** The deltas first stayed within the limit, which [held back only this replica](trims-stalled-other-volumes.md). The guest still fell to about 100 writes/s. A repair's reply is merged only once
the replica has applied as much as its peer, so holding back the log holds back the repairs. With the exemption, the slowest interval of one run had 1,963 writes/s.

**Cost.** The index of a replica grows until its lost pages are repaired.

**Tests.** `request_the_repair_of_a_lost_page_that_a_merge_needs` and `accept_writes_although_the_deltas_of_lost_pages_exceed_their_limit`.
