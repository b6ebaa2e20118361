# False alarms of the simulator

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

## Two more, at release 0.3.1

| Seed | Cause | Correction |
|---|---|---|
| 731001770 | The witnesses were growing from two to three at a power loss, and one of the two was destroyed. The simulated operator looked only at the new set | It omits a destroyed server that belongs to either set, if that set has fewer than three |
| 731008771 | A sole member had lost a table page with writes that no former member had, so a snapshot was unreadable until the documented forced recovery | That error is accepted if a fault has hit the table, the query has a block of the lost page, and the reference log has a write to its region beyond every former member's watermark |

Accepting every error of a damaged sole member was rejected, because it would have hidden the [real bug of seed 440004445](../repair-policy.md#a-former-member-that-has-the-only-intact-copy).
At 5d5b333d, both seeds fail without their correction and pass with it, and 440004445 still fails.

**Wrong guess:** that the end of a former member's log says which writes it has. A session resets the log to the primary's position before it copies anything.
