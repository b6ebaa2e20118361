# A base chunk hid the versions in a learner's unreadable table page

**Found by** a model fixer, who followed up a simulator seed in which a learner with read errors had wrong content until its proof failed. That seed was not
available, so its cause is inferred. Both cases below were shown on the store alone. A model tester also saw such catch-ups end with mismatches on real processes.

**Cause.** A chunk marked its blocks as restored if their table page was unreadable, although it holds only some of their versions. The proof
normally finds what such a mark hides. It did not cover two cases:

- A lane that moves to another source repeats chunks. One that was merged after the digests hid later writes of the log lane, in a replica that had passed its proof.
- A catch-up sends only the versions above the watermark. The learner then lacked the older ones without reporting damage, and still named that watermark in its repair replies.

**Fix.** A chunk has no effect on a region whose digest has started, or after another reset. In a region with a watermark it marks nothing, so the
blocks stay damaged until the page is readable or a repair supplies all their versions.

A full copy still marks blocks, because that replaces a damaged page. Such a region has no watermark, and its digest follows every merge.

**Cost.** None known. The unchanged blocks of a damaged page already needed a repair during a catch-up.

**Tests.** The store's `ignore_a_base_chunk_that_is_merged_after_the_proof` and `keep_the_versions_below_the_watermark_lost_after_a_base_chunk`.
