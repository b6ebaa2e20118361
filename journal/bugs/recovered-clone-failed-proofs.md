# A recovered clone failed the proofs of its next rebuilds

**Found by** a model tester, on real processes.

**Symptom.** After `volume recover --from` a clone's half-built replica, the survivor lost its vote, and the volume needed a second recovery.

**Cause.** The survivor lacked blocks of the origin. The next learner inherited them from its own server, so the proof found the primary behind.

**Fix.** The leader flattens such a clone before it proposes the recovery. No learner of a flattened volume inherits anything.

**Rejected, without being built.** Setting `has_failed_proof` protects only the first learner, because its promotion clears that flag. Changing the effect of the
recovery's command would make controllers of different versions diverge.

**Cost.** The clone's new replicas share no space with its origin. It also stays flattened if the plan becomes outdated between the two commands.

**Test.** The scenario `heal_clone_that_lacks_blocks_of_its_origin`, which counted three digest mismatches without the fix.

**Second fix**, by a model fixer, after a model tester's reading. The recovered clone kept its `ancestor_ids`, and passed them to its own clones. Their learners then inherited the missing blocks from an
ancestor. From cluster version 7 on, a clone of a flattened volume has no ancestors, so it shares only its origin's snapshot.
`rebuild_child_of_clone_that_lacks_blocks_of_its_ancestor` counted three digest mismatches without that.

A model tester then showed a worse form on real processes. A server that was absent at the child's creation counts as a former member, so its difference held most of the child's regions, and reads failed with EIO.
A former member now inherits from no ancestor, which also protects children from before the finalization. The cost is that it copies the image if its server lacks the origin's snapshot.
`catch_up_absent_member_of_such_a_child_before_finalization` is the test.
