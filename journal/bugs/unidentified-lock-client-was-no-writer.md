# A lock client outside the gateway's PID namespace counted as no writer

**Found by** a model tester. It kept writing after `volume attach --token-only --force`, and was admitted on a handoff's source while the destination had a writer.

**Cause.** Its claim added nothing to the `WriterUpdate`, and every check tested `processes`.

**Fix.** The update and the record have `has_lock_writer`. The gateway checks it against the handoff at any cluster version. The controllers store it from version 7, and end it with its attachment.

**Cost.** One more commit for such an import. **Tests.** `record_unidentified_lock_client_as_writer` and `end_lock_client_like_a_process_at_token_only_attach`.
