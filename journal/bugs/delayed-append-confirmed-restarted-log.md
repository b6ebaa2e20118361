# A delayed append confirmed a restarted replica that had lost saved writes

**Found by** a random simulation. In a set of two, the backup's disk lost the WAL writes of LSNs 32 and 33, and all nodes lost power. The restarted backup got copies
of appends that were seconds old, reported LSN 31 with `is_confirmed`, and was elected alone.

**Cause.** Any append of the current session confirmed a log that reached its `commit_lsn`. That proves something only if the primary had already received every
acknowledgment of the follower's earlier boots. Release 0.3.1 has the same rule.

**Is it in the fault model?** A disk that ignores a flush is not. A rolled-back disk has the same effect, and it is, together with delayed and duplicated messages.

**Can TCP do it?** From reading `transport/network/link.rs`, and not reproduced on processes: a link drops its queue with its connection, and sends nothing twice, so it cannot produce this trace.
But it queues messages during a dial, and delivers them to whichever boot answers. The earlier boot's last acknowledgment would have to be handled after such an append was queued,
and the primary would have to fail before its next append arrives. That is very unlikely, but no rule excludes it, and no promise may depend on timing.

**Fix.** An append carries a `Confirmation`: the boot of the follower's last acknowledgment, and the primary's last LSN when it learned that boot. It confirms only that boot, once its log reaches
that LSN. A primary that learns a new boot sends an append at once, so the confirmation costs one more round trip. An append of 0.3.1 has no such field, and confirms as before.

| Option | Verdict |
|---|---|
| Let the simulator drop messages to an earlier boot | Rejected: it would test less than the fault model promises |
| Name only the boot | Not enough. The earlier boot's acknowledgment can arrive after the confirmation, and commit a record that the new boot lacks |
| Ignore acknowledgments of earlier boots | Boot IDs have no order, so the primary would have to remember them all |

**The pin** did not have this bug, because its record already names the backup's boot. It also needs a confirmed log, so two rules now stop `ignore_pin_after_undetected_rollback`.
That scenario asserts that the pin is not followed, and its mutation test disables the new rule.

**Tests.** `ignore_confirmation_of_earlier_boot` loses a saved write under `ConfirmLogOfAnyBoot`, and `confirm_no_log_before_late_acknowledgment` under `ConfirmLogAtCommitLsn`.
