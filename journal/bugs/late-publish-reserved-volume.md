# A late publish or `volume map` took a volume

A model tester found that a CSI publish which had timed out could commit after its unpublish. The volume then stayed reserved for the old node. Another delayed the request of an unforced `volume map`
until a pod had the volume, and the pod got EIO.

**Cause.** Both read the volume, decided, and then sent an unconditional attach. An unpublish had no effect if the token had been issued between its read and its detach, and still succeeded.

**Fix.** The status has `update_id`, the token of the volume's last update, and the attach states it. The leader alone compares it, each time that it proposes the command, so no cluster version is needed.
Every unpublish changes it, and the publish's read ends with its call. An unpublish that finds a new token afterwards returns `Aborted`. The config's revision was rejected as the condition, because an election changes it too.

**Cost.** A publish or `map` that races with another update of the volume must be repeated.

**Still open.** An unpublish that finds a connected client with a plain name changes nothing, so a late publish can commit once that client has gone.

**Tests.** `issue_no_token_after_another_update`, `reserve_no_volume_in_publish_whose_caller_has_gone`.
