# A learner inherited a block from a replica with a held region

**Found by** a model tester, by reading and in one failed proof. A model fixer reproduced it in the simulator.

**Symptom.** A clone's rebuild failed its proof, with the alert `TervolProofFailed`, and started again. No wrong data was promoted.

**Cause.** A learner inherits nothing while its own volume has a held region. A clone's hold ends once its members agree, while the origin's divergent replica on the learner's server still has the wrong block.

**Fix.** A learner skips every holder whose header lists a held region.

**Cost.** Such a learner copies the image, and shares no space with that holder.

**Test.** The scenario `inherit_nothing_from_replica_with_held_region`.
