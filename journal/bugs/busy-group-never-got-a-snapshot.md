# A busy group never got its snapshot

**Found by** a model tester.

**Symptom.** With saturated links, `backup create` of a group failed after 20 s on a healthy cluster.

**Cause.** The barrier of 0.5 s must cover the saving of the slowest member's earlier writes. The guests refilled the queues between attempts, so each met the
same backlog.

**Fix.** A primary doubles its barrier after each one that was not released, up to 4 s, and resets it after 20 s without a failure.

**Cost.** Repeated attempts can hold back a guest's writes for 4 s. An unanswered attempt blocks its volumes' other snapshot operations for 5 s instead of 2 s.

**Tests.** `lengthen_barrier_until_it_covers_a_slow_member`.
