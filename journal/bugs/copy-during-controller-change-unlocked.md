# Copies from during a change of the controllers unlocked by themselves

**Found by** a model tester, on release 0.3.0.

**How it showed.** All directories were copied while `controller add` waited for its learner, and were restored after it had succeeded. They unlocked without the added voter.

**Cause.** The witnesses store revisions. The change's only revision, that of its event, preceded the membership entries.

**Fix.** From cluster version 7 on, a second revision follows the change, and the response waits until the witnesses have stored it.

**Rejected.** Logging the event after the change: an interrupted command would add a voter without any event.

**Cost.** One more log entry for each change.

**Test.** `commit_revision_after_each_change_of_the_voters`.
