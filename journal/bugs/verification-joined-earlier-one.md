# A verification returned the result of an earlier one

**Found by** a model, from reading. Two model testers then showed it on real processes.

**Symptom.** `volume verify` said that the replicas were identical, although a block had been damaged before the command. Another verification of that volume was running, for example one
whose command had been interrupted, and had already passed that block.

**Cause.** The leader answered a request with the volume's running verification.

**Fix.** The request gets a new verification, which starts when the running one ends. Requests share it until then, so a volume has at most two. Restarting the running one instead
would let repeated requests keep each other from ending.

**Cost.** Such a command takes up to twice as long, and shows no progress while it waits.

**Test.** `give_no_verification_the_outcome_of_an_earlier_one`.
