# A controller recovery restored an ended token from a primary that had missed its end

**Found by** a model tester. The primary was cut off from the controllers while the guest disconnected and the operator replaced its token. Both
backups restarted before the recovery. The first token then wrote, and the current one was refused.

**Cause.** A running primary counted as a proof. But only the end of a held attachment waits for the primary, and the later revisions in the backups'
headers were ignored.

**Fix.** The holder's config must be at least as new as every header.

**Rejected.** Comparing the servers' positions: only witnesses store every revision. Waiting for the primary at each end of a token: the detach of an
idle volume would fail while it is unavailable.

**Second fix.** Without a current directory, the token still returned if every reporting replica had missed the release. The inventories then equal those of a running guest, so the recovery cannot tell.
But the end of a token need only wait until the primary has seen the *release*, which for an idle volume happened long ago. A released attachment with a token now counts as ended access, for which an
attach, a detach and a handoff already wait. A confirmation by the gateway was not built: it needs a new state for the time until it arrives.

That wait had two faults. If a guest with a token exited while its volume was unavailable, every attach and detach timed out. And the end that such a command had stored was still lost in a recovery.

**Third fix.** The gateway knows whether it has released an attachment, so its confirmation was built after all. A recovery without a current directory marks a restored token as unconfirmed. A gateway that still has
the attachment sees the mark in its config, and clears it. If the attachment ends first, or that gateway requests a new one, the token is lost like any other.

**Failed attempt.** The third fix also removed the wait. A model tester then unpublished a volume whose servers had lost the controllers. The recovery restored its attachment, which nothing ended, and Kubernetes never
repeats a successful unpublish. The wait was restored until the fifth fix.

**Fourth fix.** The same tester replaced an unused token while a reader held the volume. That ends no attachment, so it did not wait, and the gateway confirmed the earlier token after a recovery. Both tokens wrote.
The attach of a held volume now waits for the primary. In case that times out, a gateway gives up an attachment whose restored token is older than one that it has seen.

**Regression.** That wait applied to every attach of a held volume, so a model tester's repeated CSI publish timed out while the volume was unavailable, although it changed nothing. The leader now records a new token of a held volume
beside the ended attachments, and a request waits only for what is recorded there. The retry of a timed-out attach therefore still waits.

**Fifth fix.** From cluster version 7, the end of a released token no longer waits. The failed attempt had left two things after a recovery, and each now ends by itself:

- The restored attachment. The leader sends its `AttachmentList` to a gateway with an unconfirmed token, which releases what it no longer has, as after a restart. That takes about 10 s.
- The substitute token. The CSI driver ends it before a publish on another node, and before a deletion, unless an operator had issued the lost one. That publish fails once with `UNAVAILABLE`, because continuing with
  the `update_id` of the detach could hide an unpublish that has overtaken it. The same leftover could arise before, from an unpublish that no server had seen.

A model tester then found a regression: until that release, a publish on the same node returned the ended token, which its gateway refused. A publish now waits while the token that it would keep is unconfirmed
(`keep_no_restored_token_for_a_publish_until_its_gateway_has_confirmed_it`). Replacing it instead would end the token of a running pod.

A new leader still waits for the primary, because it cannot know whether its predecessor has ended an attachment by force
(`acknowledge_end_of_released_token_of_unavailable_volume_after_leader_change`, an expected failure). If the old gateway never returns after a recovery, its restored attachment needs `volume detach --force`.

**Rejected.** Taking the gateway's `Detach` or `GetVolume` for the confirmation: it repeats a `Detach` whose response was lost, and a pushed config ends its `GetVolume`.

**Cost.** After such a recovery, a guest with a token gets `EIO` if its gateway has restarted since the loss of the controllers. The attach of a held volume takes up to one heartbeat longer. One field in the config, and one log entry per restored token.

**Limit.** A forced command that has timed out, and that has reached neither the primary nor the gateway, has had no effect outside the lost controllers. Its guest keeps running.

**Tests.** `restore_no_token_from_primary_that_a_header_contradicts`, `acknowledge_no_end_of_token_before_the_primary_has_seen_the_release`, `acknowledge_no_token_of_held_volume_that_its_primary_lacks`, `confirm_no_restored_token_that_was_replaced`,
`keep_restored_token_only_if_its_holder_confirms_it_before_the_release`, `repeat_confirmation_of_restored_token`, `keep_token_of_connected_guest_through_recovery_without_directory`.
`wait_for_primary_of_held_volume_only_if_its_token_has_changed`, `acknowledge_end_of_released_token_while_all_servers_are_down`, `list_attachments_without_a_request_until_the_restored_token_is_resolved`,
`move_and_delete_volumes_whose_token_a_recovery_has_substituted`.
`restore_no_token_whose_end_no_replica_has_seen` was an expected failure that inspected the recovered config, which must keep the token for a running guest. It now attaches with that token.
