# A connection that its peer replaced reported no disconnect

**Found by** a model fixer, when `leak_nothing_over_hundreds_of_aborted_rebuilds` failed once on a loaded machine: four sessions of one shard had survived a reset.

**Cause.** The learner saw the reset first, and dialed again before the primary had seen the end of the old connection. The logs show that only the learner closed it. The transport then dropped that
connection and its queue without an event, so a session could learn of lost messages only from its timeouts.

**Fix.** Between servers, such a replacement reports a disconnect before the messages of the new connection. The connections of gateways and controllers are unchanged.

**Cost.** None known.

**Test.** `report_disconnect_when_a_server_replaces_its_connection`.
