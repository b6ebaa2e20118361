# A clone served a block that was disputed in its origin

**Found by** a model tester, on real processes. The origin's snapshot refused the [disputed](disputed-block-was-served.md) region, while an existing clone returned the same physical block.

**Cause.** A dispute belongs to one volume's config, and nothing compared the clone's replicas.

**Fix.** When a volume reports a new disputed region, the controller verifies its origin, its siblings and its clones.

**Cost.** All those volumes read all their data at the same time.

**Remains.** The clone serves the block until its verification reaches it. A verification that a failover interrupts, or that cannot start, is not repeated.

**Test.** The simulator's `dispute_block_that_clone_shares`. `repeat_interrupted_verification_of_clone` is an expected failure.
