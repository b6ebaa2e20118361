# A late publish or `volume map` took a volume

A model tester found that a CSI publish which had timed out could commit after its unpublish. The volume then stayed reserved for the old node. Another delayed the request of an unforced `volume map`
until a pod had the volume, and the pod got EIO.

**Cause.** Both read the volume, decided, and then sent an unconditional attach. An unpublish had no effect if the token had been issued between its read and its detach, and still succeeded.

**Fix.** The status has `update_id`, the token of the volume's last update, and the attach states it. The leader alone compares it, each time that it proposes the command, so no cluster version is needed.
Every unpublish changes it, and the publish's read ends with its call. An unpublish that finds a new token afterwards returns `Aborted`. The config's revision was rejected as the condition, because an election changes it too.

**Cost.** A publish or `map` that races with another update of the volume must be repeated.

**Beside a plain client.** The detach has no effect while a client with the plain name is connected to any gateway, so a late publish could commit once that client had gone. A model fixer saw that from reading.
The unpublish then sends a resize to the same size, which changes only `update_id`.

**Tests.** `issue_no_token_after_another_update`, `reserve_no_volume_in_publish_whose_caller_has_gone`, `reserve_no_volume_in_late_publish_after_unpublish_beside_plain_client`.
