# A clone counted an inherited copy as a second source

**Found by** a model fixer that read the code. In the simulator, the origin refused a region because its majority was a wrong primary and that primary's copy.
A later clone decided the same dispute for the majority, and served the wrong block.

**Cause.** A volume's first members count as independent, but those of a clone share the blocks of the origin's replicas on their servers.

**Fix.** The leader checks those replicas of each origin. If they may have one source, it adds the origin's opposing replica to the clone's dispute. The clone has no
history of that replica, so the dispute stays undecided, and its minority is not overwritten.

**Cost.** Such a clone needs an operator, like its origin. Its primary repeats `SetDisputes` at each heartbeat meanwhile, which commits nothing.

**Remains.** The origin's records are gone once it is deleted or those replicas are replaced.

**Tests.** The simulator's `keep_member_of_clone_that_inherited_copy_outvotes` and `outvote_wrong_member_of_clone_with_independent_origin`.
