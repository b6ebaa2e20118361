# A full link caused an election

**Found by** CI, in `rebuild_a_killed_server_on_overloaded_links`, and traced by a model fixer.

**Symptom.** In the first second of an overload, a running primary was replaced because it "does not answer the controller's pings". That restarts the volume's rebuild. No data was at risk.

**Cause.** The gateway and the controller each waited 55 ms. The design assumed that these add up, and so exceed a round trip through two full queues of 50 ms. Packet captures of three failures showed that they do not.
In all three, the controller's ping merely spent 70 to 81 ms in the server's queues. Two captures include the gateway: the full link had dropped one of its pings or a reply,
and TCP delivered nothing later until it had resent that, after about 100 ms.

**Fix.** The controller alone waits for at least 110 ms (`FULL_LINK_ROUND_TRIP`). A repetition of only the overload's first 1.5 s had an election in 3 of 468 runs before, and in none of 1,000 after, at a load of 70 to 110 on 32 cores.

**Wrong guess.** A scheduling delay of the loaded machine. The kernel's acknowledgments came as late as the replies.

**Rejected, without being built.** Requiring a report of the gateway from after the controller's timeout: in one capture the gateway was still waiting for its retransmission then.

**Cost.** The failover of a paused or partitioned primary takes [about 60 ms longer](../correction-costs.md#the-last-corrections). A killed primary and a cut path are not affected.

**Remains.** No timeout can tell a pause from a link that drops the pings of both nodes.

**Test.** `keep_a_primary_whose_full_link_drops_a_ping` fails without the fix. The overload test accepts no election again.
