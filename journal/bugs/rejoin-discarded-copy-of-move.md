# A rejoin discarded the copy of a move

**Found by** a model tester, on release 0.3.0.

**How it showed.** A member was absent for 3 s during a drain. When it rejoined, the move started again from zero. A server that stalled every 20 s was never drained.

**Cause.** The eviction ends the move, and its learner continues its session as a repair. After the rejoin, only a learner without a session qualified as the move's target, so this one was removed as surplus.

**Fix.** A learner with a session qualifies, and is preferred.

A move of the balancer or for the separation of racks still ended after that fix, because only its planner knew its cause. The leader now remembers such a move, and resumes it if the
same three members are back and the target's session still runs. After a change of the leader it is planned again, as is the move of a crowded clone.

A removed server whose process has kept running can rejoin too. That is no bug: `server remove` evicts no running member either, and a move then replaces it.

**Cost.** None.

**Tests.** `keep_session_of_move_when_another_member_rejoins` and `keep_session_of_planned_move_when_another_member_rejoins`.
