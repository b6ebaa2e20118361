# A correctly recopied region of a clone failed its proof

**Found by** a model tester, which reverted table pages of a stopped server to older contents. The server's learners then had readable
but different content, once in a clone's region that had just been recopied. No guest read wrong data.

**Causes.** A patched build printed the live versions behind each digest, and showed two.

1. By design, the first version that a rebuild merges into a block with a lost page marks the block as restored. A catch-up sends only
   recent versions, so the learner then lacks the older ones until its proof fails and the region is recopied. A learner serves no reads,
   and its clones do not trust those marks. In seven runs, 242 digests of a learner's region differed from a peer's, and none of a complete replica.
2. A clone's own page was intact, and that of its source was lost. The first merge marked a block, and a later one skipped the block's
   tombstone because the page already had it. But a digest ignores the page's versions of a marked block until the next table merge.
   The content was right and the digest wrong.

**Fix.** While a region has both a readable page and unmerged marks, a merge copies stored tombstones into the deltas, as it does data.

**Cost.** Those deltas, until the next table merge.

**Failed attempt.** The first test passed without the fix, because a table merge absorbed the marks before the digest. It now holds back table writes.

**Tests.** `prove_a_recopied_clone_whose_own_page_has_a_tombstone` fails without the fix.
`refuse_a_clone_read_through_a_partly_restored_source` checks the protection in the first case.
