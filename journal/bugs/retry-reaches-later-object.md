# A retry recreated a deleted volume, or returned a later snapshot

**Found by** two model testers, on release 0.1.0. A creation was repeated with its `idempotency_token` after another client had deleted the result.

**Cause.** A volume's token was deleted with it, and a completed token's snapshot was looked up by name.

**Fix.** The state keeps the tokens of the last 1,024 deleted volumes, and each snapshot keeps its own. Such a retry returns `result_deleted`.
Snapshot operations also accept `volume_id`, which the command line sends, because a later volume of the same name knows none of the tokens.

**Cost.** One more read request per snapshot command. A script that creates, deletes and recreates a volume needs a new token each time.

**Test.** `retries::refuse_retry_after_deletion_of_its_result` in the deployment tests.
