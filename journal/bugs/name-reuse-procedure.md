# The procedure that keeps a server's name made the new server exit

**Found by** a model tester, on a cluster without a target for the old server's replicas.

**Cause.** A known name with another disk is accepted only while it is removed. The manual said to start the server and activate it,
so a script activated it before it had registered.

**Fix.** A removal marks the registered boot as lost. While that boot is offline, another disk may take its name, whatever the mode is by then.
The first fix had only added a wait to the procedure.

**Test.** `refuse_other_disk_at_other_address_until_server_is_replaceable`.
