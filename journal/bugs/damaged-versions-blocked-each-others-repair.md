# Two damaged versions of a block blocked each other's repair

**Found by** a model tester, on real processes.

**Symptom.** One backup was down. The primary could not read the head's version of a block, and the other backup could not read a snapshot's. A partial write failed with EIO after 30 s.

**Cause.** A repair reply had all versions of its blocks or none, and a request cannot name one version.

**Fix.** A replica that finds damage while it answers sends the versions that are intact. The reply has no LSNs, like that of a suspect replica, so every release restores those versions by their stamps
and concludes nothing about the others. Like a refusal, such a reply now makes the requester ask its other peers at once.

**Cost.** While a block has no intact copy, each retry rewrites the intact versions in its range.

**Test.** The simulator's `repair_different_versions_of_one_block_from_each_other`.
