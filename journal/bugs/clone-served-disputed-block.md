# A clone served a block that was disputed in its origin

**Found by** a model tester, on real processes. The origin's snapshot refused the [disputed](disputed-block-was-served.md) region, while an existing clone returned the same physical block.

**Cause.** A dispute belongs to one volume's config, and nothing compared the clone's replicas.

**Fix.** When a volume reports a new disputed region, the controller verifies its origin, its siblings and its clones.

**Cost.** All those volumes read all their data at the same time.

**Second fix**, by a model fixer. The clone still served the block until its verification reached it, and an interrupted one was not repeated.

- The leader now adds a dispute without replicas to every volume that is linked to the disputed one through clones. The first comparison of its members supersedes it.
- It repeats each verification until one is complete, and starts none while 16 are running.
- A clone's learner could also inherit the wrong block from an excluded replica on its server, and its proof compared only checksums. That proof now hashes all data.

**Cost.** Related volumes delay reads of the region for one comparison, and log two events. While a shard has an excluded replica, all its learners that inherit hash all data.

**Rejected, without being built.** Listing the clone's members in the added dispute would give EIO for unrelated data whenever one of them is down.

**Remains.** A new leader repeats no verification, but the added disputes are stored. A primary of an earlier build removes them without a comparison.

**Tests.** The simulator's `dispute_block_that_clone_shares`, `repeat_interrupted_verification_of_clone` and `disputes::clones`.
