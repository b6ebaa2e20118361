# A restored controller returned the quorum to a deposed leader

**Found by** a model fixer, from reading the code. It was a known issue without a reproduction.

**How it showed.** The leader was cut off, and the other two removed a grant. One of them then stopped, and the other restarted on a copy from the time of the cut. The former leader listed the grant again, and accepted changes.

**Cause.** The restored controller followed the only leader that answered, in its old term. That leader had never been locked, and its report unlocked the restored controller, so no server had to prove anything.

**Wrong guess.** The known issue said that a leader keeps its authority while it is cut off. It stops leading after two of its failure timeouts, and the restored controller waits three of its own, so equal
timeouts hide the bug. The reproduction gives the leader a longer one, which the configuration permits. By reading, a stopped clock has the same effect, and so has the report that a paused leader sends before its next turn.

**Fix.** A restarted controller that has given up on enough peers to have formed a quorum with them stores a vote above the term of any leader that it has heard of. That ends the term, and the next leader
needs an unlocked majority or the servers' proof. A leader's report unlocks a controller only if its vote is at least the one with which that controller has started, and the controller has that leader's log.
No timeout takes part in either rule.

**Second fix.** A model tester restored both followers. Each took the other's answer for a record of its votes, and both followed the deposed leader. Beside an unlocked peer, a locked one now counts like a silent one.

**Rejected.** Waiting for all peers: a restart with one member missing would never end. Letting the leader lock itself when it sees a locked follower: it counts that follower's acknowledgments before it polls its state.

**Cost.** One election if a controller restarts while the locked peers and those that it cannot reach would form a quorum with it. Of three controllers, the leader has usually lost its quorum by then anyway.

**Tests.** `return_no_authority_to_deposed_leader_through_restored_controller`, `end_term_only_if_a_quorum_may_have_forgotten_a_later_one`.
