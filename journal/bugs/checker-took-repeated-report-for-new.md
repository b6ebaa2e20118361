# The simulator took a repeated snapshot report for a new acknowledgment

**Found by** seed 400016029 at commit 186438b8: "not durable: … acknowledged while flushed only on" one replica.

**How it showed.** A member of a group had saved its snapshot record on two replicas, and reported it. The other volume of the group needed
five more seconds. Meanwhile, one of the two replicas was destroyed and evicted. The release of the barrier was then reported by a sole member.

**Cause.** The checker was wrong. A release has no record of its own, so the checker audited the earlier snapshot record again, against the present members.

**Fix.** A record that has passed the check needs two holders again only if two members remain, as for a late acknowledgment of a superseded primary. Its first
confirmation is checked as before. Skipping the second check altogether would have been weaker.

**Wrong guess.** That change alone did not pass the seed, because the first report had never been checked. Any change of the volume's config, here a new reader,
counted as the abort of the pending group operation, which exempts its report. Only a change of the operation does so now, so the check is stricter there.

**Test.** That seed passes at that commit with these two changes. The mutation `ReportSnapshotBeforeSave` is still caught.
