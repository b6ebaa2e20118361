# The finalization took a running gateway for offline

**Found by** a model tester.

**How it showed.** Just after a change of the leader, `upgrade finalize --ignore-offline` succeeded beside a running gateway of 0.3.0 with a guest. The controllers then refused that gateway. One with only snapshot readers needed no option.

**Cause.** A gateway is online only once it has reported to this leader, which it does every 2 s. A locked leader drops those reports.

**Fix.** If any server or granted gateway is silent, the request first watches for 6 s under an unlocked leader, and is refused as soon as an old node reports.

**Cost.** A finalization beside an offline node takes 6 s.

**Test.** `take_no_silent_gateway_for_offline_before_it_must_have_reported` covers the rule. The request's use of it was checked on real processes with the tester's script.
