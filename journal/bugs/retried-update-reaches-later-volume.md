# A retried update changed a later volume of the same name

**Found by** a model tester, by reading. A proxy that records the client's requests and repeats them later confirmed it.

**Cause.** Resizes, limits, multi-writer, protection, rebuild priority, flattening, attachments, handoffs, `set-primary` and grants identified the volume by
its name alone. Only attachments and handoffs had a token, so a retry of `volume unprotect` could also undo a later `volume protect`.

**Fix.** These routes accept `volume_id`, and the updates also `idempotency_token`. The client sends both. Grants, `set-primary`, server modes and
cluster-wide limits [got a token later](retry-undoes-later-change.md).

**Cost.** One more read request per command.

**Tests.** `refuse_retried_update_of_replaced_volume` and `keep_later_settings_after_retried_update` in `raft_cluster`.
