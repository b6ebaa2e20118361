# Controllers with slow disks elected no leader

**Found by** a model fixer, once, after a transfer of the leadership: there was no leader for 40 s. It was a known issue without a cause.

**How it showed.** With 800 ms added to each flush of two controllers, and the leader paused, the first change succeeded after 34 s. The transfer had only started the election.

**Cause.** An election flushes a vote at the candidate and at a voter, and again at both once it is won. Raft's timeouts are fixed at 0.4 to 0.7 s, so a member started the next term before that had ended.
A pre-vote does not prevent it, because only an established leader has a lease.

**Fix.** A member sends no pre-vote for 3 to 6 times the shorter of its last two flushes of a vote. From the third vote without a commit, it also waits for a doubling number of timeouts, whatever its own disk.
The same experiment then took 10 s and 12 s.

**Failed attempt.** The first version used the last flush alone, and waited up to 11 s. While builds stalled the machine's disk, a test's new controllers then had no leader for 10 s. The backoff was not
proved to be the cause, but it could outlast such a stall.

**Cost.** After repeated elections without a commit, a member waits up to 5.6 s before its next campaign.

**Second find.** A model tester killed the leader and slowed one other controller. The first change took 13 s with flushes of 1.5 s, and 50 s with 2.5 s. With 3 s, there was no leader within 60 s.
A vote queues behind the periodic write of the directory's version, so it took up to 6 s. Its request timed out after 3 s, and the bounded backoff ended before it.

**Second fix.** A candidate waits up to 15 failure timeouts for the vote of a member that has just answered its pre-vote, and starts no campaign meanwhile. A silent member delays none.
The backoff for a member's own disk has no bound any more. Instead, each write of the directory's version shortens it, so it ends about a second after a stall. That was the risk of the failed attempt.
In the seven runs with flushes of 3 s whose logs were kept, a leader was elected in the next term, after about 12 to 21 s.

**Second cost.** If a member fails silently between its pre-vote and its vote, and the candidate loses that election, only the other members campaign for up to 15 s.

**Limit.** A commit on such a disk takes up to 6 s, and a command retries after five failure timeouts. The first success took 19 to 36 s in seven of nine runs, and over 60 s in two. Raise `failure_timeout` for such disks.

**Tests.** `start_no_campaign_during_an_election_on_slow_disks`, `delay_member_with_fast_disk_only_after_repeated_votes_and_within_a_bound`,
`start_no_campaign_during_an_election_with_flushes_of_three_seconds`, `start_no_campaign_while_an_answering_member_saves_its_vote`.
