# A guest continued on older data after `recovery accept`

**Found by** a model tester, as a regression that was never released.

**Symptom.** Both backups were partitioned, and the primary continued with a spare server. Those two disks and the controllers were then lost. After the acceptance, the running guest read
a value older than its acknowledged write, and a fenced guest wrote again.

**Cause.** To spare guests an [unnecessary `EIO`](recovery-knew-no-members.md), an accepted volume kept its holder. That relied on the gateway's saved position to detect a loss.
But the position does not survive a restart, and lacks the writes of other gateways.

**Fix.** That change is reverted: an acceptance always ends the attachment. Keeping it if only one server is empty was rejected, because a server that the recovery omits may have the later writes.

**Cost.** The guest of an accepted volume gets `EIO` even if no write was lost.

**Not fixed.** That cost remains. A volume needs an acceptance exactly if its inventories are also those of a history with a lost write, so no rule of the
controllers can keep the guest safely. There was no second attempt.
The gateway's confirmation, which [restores a token](isolated-primary-restored-ended-token.md), does not help here: a gateway that was cut off and fenced in the lost history has kept its attachment too.

**Tests.** `end_attachment_of_accepted_volume`. `keep_holder_of_accepted_volume_without_lost_write` is an expected failure.
