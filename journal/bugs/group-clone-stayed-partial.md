# A group clone stayed partial

**Found by** a model tester.

**Symptom.** The servers of one source paused for five seconds. Its clone was deleted, the other one stayed, and a repeated command failed on that one's name.

**Cause.** The leader abandons a clone without a primary, and relied on its request to place it again.

**Fix.** The reconciler never abandons a clone that has a sibling from the same request. From cluster version 7, it replaces that clone with a newly placed one
in one command. Before, the request abandons it, only when it can place it again at once; without the request, the clone waits for its servers.

**Rejected.** Abandoning all members: a guest may already use one. The first version only waited below cluster version 7, and a model tester showed that one
dead server then stalled a clone that 0.3.0 finishes.

**Tests.** `place_a_stalled_clone_of_a_group_again_without_its_request`, `place_a_stalled_clone_again_through_its_request_before_the_finalization`.
