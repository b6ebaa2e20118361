# Lost table pages on a backup throttled its whole shard

**Found by** a model tester, who zeroed a backup's table file.

**Symptom.** The guest fell from 2,600 writes/s to as few as 45, for minutes, and replicas of other volumes were evicted.

**Cause.** The deltas of a region with a lost page cannot be merged. The merge requested no repair, and nothing else reads a backup's pages before the scrub. At the limit of the deltas the WAL stopped, and so did the repairs.

**Fix.** A merge that needs a lost page has its region rescanned, which starts the repair. Repairs do not wait for the limit of the deltas, and [that limit holds back only this replica](trims-stalled-other-volumes.md).

**Cost.** A guest that reaches lost regions faster than they are repaired still slows down to that rate, because their deltas must stay bounded.

**Test.** `request_the_repair_of_a_lost_page_that_a_merge_needs`.
