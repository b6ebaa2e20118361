# A long chain of clones blocked its servers

**Found by** a model tester, with 1,000 generations that each cloned and deleted the previous one.

**Symptom.** The idle servers were silent for seconds, again and again, and unrelated volumes had elections.

**Cause.** The pruning task listed the descendants of each source, and scanned all replicas for the clones of each descendant. That is cubic in the depth, and it never yielded.

**Fix.** A source stores the IDs of its clones, and the task yields between sources. The search for shadowed blocks recursed once per generation, and now uses a stack and yields.

**Cost.** The task still needs quadratic time, in the background. `volume flatten` ends that.

**Test.** `yield_between_the_sources_in_a_chain_of_clones`.
