# Many clones of different snapshots blocked their shard

**Found by** a model tester, with 1,000 cloned and deleted snapshots of one region.

**Symptom.** Each rewrite of that region stalled an unrelated volume for up to 2 s, and caused elections.

**Cause.** Finding the retained versions visited all versions twice per cloned snapshot, and the search for gaps did that on the shard's thread.

**Fix.** The versions are sorted once, and each snapshot needs a binary search per block. For a replica with clones, the search for gaps runs on a compute thread. Its view already keeps new versions out of the dead addresses.

**Cost.** None was found.

**Test.** `find_the_gaps_of_a_source_on_a_compute_thread`.
