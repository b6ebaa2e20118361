# A learner was promoted with damage that it had found

**Found by** a model tester, on release 0.3.0, after two simulator seeds had shown a related case.

**How it showed.** A learner found a damaged block in a proved region while it answered a peer's repair request. A partition restarted its session, and it was promoted with that block.

**Cause.** A new session cancels all repairs, and skipped the regions that its predecessor had proved. A session also completed while a repair was pending.

**Fix.** A session completes only when no repair is pending, and not at all if a repair could not start. The next session reads again from the first damaged region.

**Failed attempt.** Keeping the damage flag while a repair is pending made a later catch-up read everything, but not a resumed session.

**Rejected.** Ending the session at each damage: a peer that keeps requesting the block would cancel the learner's repair each time.

**Cost.** A promotion waits for the repair, and a resumed session reads more.

**Tests.** `repair_proved_region_before_promotion`, `read_damaged_region_again_in_resumed_session`.
