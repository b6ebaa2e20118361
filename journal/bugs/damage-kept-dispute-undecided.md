# Other damage in a disputed region kept it undecided

**Found by** a model, as an expected failure of the simulator. Two of three replicas were right, one of them had a failing checksum in another block, and the region gave EIO indefinitely.

**Cause.** The damaged replica could not answer a digest, and [no peer could repair it](repair-copied-disputed-block.md) before the decision.

**Fix.** An excluded replica attaches its versions to its refusal, where earlier builds ignore them. The requester accepts the blocks on which peers of different sides agree.
If the replicas that can read the region all agree, they form a majority without the damaged one.

**Rejected, without being built.** Accepting any two equal replies would let a wrong replica and its copy overwrite the minority, and end the dispute with the wrong block.

**Cost.** A refusal carries up to about one region of data.

**Tests.** The simulator's `decide_dispute_despite_other_damage_in_its_region` and `decide_dispute_despite_other_damage_on_wrong_member`.
