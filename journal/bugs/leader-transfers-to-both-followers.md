# The leader started a transfer to both followers at once

**Found by** a model, by reading.

**Cause.** One task per follower decides whether more nodes reach it. If the nodes are cut off from the leader alone, both tasks start a transfer in the same
poll, so both followers can campaign in one term.

**Fix.** A transfer holds a lock for three failure timeouts. The other follower is polled again afterwards, if this controller still leads.

**Cost.** After a failed transfer, one to the other follower starts 3 s later by default.

**Test.** `start_one_transfer_if_both_followers_are_candidates`.
