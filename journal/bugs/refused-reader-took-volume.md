# A reader that was refused a replaced volume first took it from its guest

**Found by** a model tester. About a tenth of the guest's starts failed, or got a read-only disk. `NBD_OPT_INFO` described that volume too.

**Cause.** The gateway compared a name's IDs only after the attach, and those of a lost connection only after the client had become the writer. A listing had no IDs.

**Fix.** A listing has them. The gateway compares them before the attach, for `NBD_OPT_INFO`, and again before the client's claim.

**Cost.** One more round trip to the leader before an attach by a name with IDs, or by a client that has lost a connection. Tokens are exempt.

**Tests.** `refuse_ids_of_replaced_volume_without_attaching_it` and `refuse_client_of_replaced_volume_before_it_becomes_the_writer`.
