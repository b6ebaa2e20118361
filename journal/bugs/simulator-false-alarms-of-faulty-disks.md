# Four false alarms of the simulator

**Found by** a model tester's run of random seeds on release 0.3.0. None lost a write or returned wrong data.

| Seed | Cause | Correction |
|---|---|---|
| 100161671 | A WAL write returned ENOSPC, and the store repeated it. The checker kept waiting for the first request, and so missed all later records | The repetition takes the failed write's turn |
| 100166390 | A lost write of zeros hit an unflushed hole. The proof read the right bytes from the volatile cache, and the audit saw the older flushed ones | Such damage counts as later than any proof, but only until its page is replaced |
| 200001204 | Both manifest copies lost their writes, so the audit loaded a checkpoint whose damaged version the session had replaced | Earlier damage is accepted in the received blocks of such a checkpoint |
| 100067613 | The witnesses had shrunk to two, one of them destroyed, so the controllers stayed locked. The simulated operator resumed only for changed disks | It also omits a destroyed witness, if there are fewer than three |

The last one was also a gap in the manual, which promised a cold start without any one server.

**Tests.** Each seed failed before its correction and passed after it, on otherwise unchanged logic. Later changes alter their traces, so they are no regression tests.
`count_hidden_damage_at_any_time_until_its_page_is_replaced` covers the second rule.
