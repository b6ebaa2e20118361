# A gateway refused a client that had the right to its volume

**Found by** two model testers, in three ways.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an upgrade from 0.1.0 and a restart, the guest was read-only because a process that only read had reconnected first | Both were recorded as writers, but tolerated each other only while absent | A recorded writer conflicts with no other | `readmit_writer_beside_connected_one_that_was_recorded_with_it` |
| A TLS writer closed while the controllers were down, and the gateway restarted. The volume stayed locked | The file of writers omitted unanswered detaches | It lists each as a record without writers, and the next process repeats it | `finish_pending_detach_after_gateway_restart` |
| 13 of 120 imports failed beside a fenced client that retried every 10 ms | Its pending attach counted as a client | A conflict on an unattached volume is retried for up to 10 s | `lock_volume_beside_pending_attach_that_is_refused` |

**Cost.** Two more small file writes per detach. Without controllers, a conflicting client is refused after up to 10 s instead of at once.
