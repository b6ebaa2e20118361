# A gateway kept an unconfirmed volume after it had lost its access

**Found by** a model tester.

**How it showed.** A controller recovery had left a volume unconfirmed. An unforced `grant remove` succeeded, the volume's servers returned, and the guest wrote on without a grant. Likewise, a write of an
`nbd-client` took effect after its revocation had succeeded.

**Cause.** Both commands looked only at reconstructed volumes, and the reconstruction restored the attachment unconditionally.

**Fix.** The state records which gateways have lost a grant or their credentials since the recovery, and a later reconstruction fences them instead. An unresolved volume counts as held by the gateway of its newest
known config, so the command needs `--force`. Its absent servers may serve any gateway, so the command also waits until the volume is reconstructed or discarded.

**Cost.** While a volume is unresolved, the removal of a grant that covers it and the revocation of a gateway are stored, but time out.

**Still open.** A second model tester left all three servers of the volume out of a recovery without a directory. No record of it exists then, so the commands succeed, and the guest writes until its servers report.
Waiting until `recovery finish` was rejected: that command can itself need a grant's removal, and a server may report later still. A confirmation by the gateway was not built, because the gateway
may be the reason for the removal. `wait_for_unreported_volume_before_acknowledging_grant_removal` is an expected failure.

**Test.** `restore_no_holder_that_has_lost_its_access_while_the_volume_was_unconfirmed`.
