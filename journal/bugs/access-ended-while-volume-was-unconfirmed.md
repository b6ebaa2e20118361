# A gateway kept an unconfirmed volume after it had lost its access

**Found by** a model tester.

**How it showed.** A controller recovery had left a volume unconfirmed. An unforced `grant remove` succeeded, the volume's servers returned, and the guest wrote on without a grant. Likewise, a write of an
`nbd-client` took effect after its revocation had succeeded.

**Cause.** Both commands looked only at reconstructed volumes, and the reconstruction restored the attachment unconditionally.

**Fix.** The state records which gateways have lost a grant or their credentials since the recovery, and a later reconstruction fences them instead. An unresolved volume counts as held by the gateway of its newest
known config, so the command needs `--force`. Its absent servers may serve any gateway, so the command also waits until the volume is reconstructed or discarded.

**Cost.** While a volume is unresolved, the removal of a grant that covers it and the revocation of a gateway are stored, but time out.

**Second find.** Another model tester left all three servers of the volume out of a recovery without a directory. No record of it exists then, so the commands succeeded, and the guest wrote until its servers reported.
Such servers also miss the revocation of a server or a controller, and their gateways that of an NBD client.

**Second fix.** While a recovery without a current directory is open, the controllers already deny the absence of any name. Now they also confirm no grant removal, and no revocation of a node or an NBD client:
the change is stored, and the request times out. `recovery finish` is the operator's statement that no further volume is expected, and that the guests of unreported ones are stopped.

**Wrong guess.** This wait was first rejected, because `recovery finish` can need a grant's removal. It needs only the stored removal, not the command's success.
A confirmation by the gateway was not built, because the gateway may be the reason for the removal.

**Second cost.** The commands time out during such a recovery even if every server has reported, because nothing proves that.

**Regression of the second fix.** Its error advised a repetition after `recovery finish`. A third model tester followed that after issuing new credentials, which the repetition revoked too.
The advice is gone, and a revocation that times out says that a repetition needs `--older-than`.

**Third fix.** After `recovery finish`, the commands succeeded although a running server that had never reported still served the gateway. The controllers' state and all their messages equalled those of a cluster without
that server. Now the leader sends the number of servers with its cluster information, each server stores it, and its inventory returns it. The commands wait until that many servers have reported a count, or the operator runs
`recovery finish --omit-unreported`. A new server or an empty disk has no count, and gets none while one is missing. A list of IDs would name the absent ones, but each added server would send 8 bytes per server to every node.

**Fourth fix.** A model tester found three ways to too low a count. Controllers with a current directory sent the number of reported servers, without the absent ones that the directory listed. A second recovery with the directory of
the first one forgot its unreported servers. And a removed server that still ran reported a count that excluded it. The tests are in `controller_recovery::server_counts`.

**Fifth fix.** A removed server that started again just for a recovery took the place of an absent one. The count is now a roster: the count and the sum of the IDs. A report counts only toward its own roster,
unless the reported IDs add up to the only largest one. Counting all removed servers was rejected, because every cluster with a dead one would wait. So was a list of their IDs, which grows without a bound.

**Sixth fix.** The highest count won. If two removed servers returned, the larger roster of one was complete without a server that had been added later. A roster now has the revision of its last change,
and the newest wins. Reports of the same servers count together, because each new leader publishes them with a higher revision. `await_server_that_the_larger_roster_of_removed_servers_lacks` tests it.

**Limits.** A removed server that returns beside a server which has missed a change causes a needless wait. A server whose addition no reporting server has seen is not awaited. If no reporting server has a count, nothing waits after `recovery finish`.
`wait_for_unreported_volume_after_recovery_has_finished` and `confirm_removal_after_operator_has_omitted_unreported_servers` test it.

**Tests.** `restore_no_holder_that_has_lost_its_access_while_the_volume_was_unconfirmed`, and `wait_for_unreported_volume_before_acknowledging_grant_removal` on real processes.
