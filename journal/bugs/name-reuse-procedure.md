# The procedure that keeps a server's name made the new server exit

**Found by** a model tester, on a cluster without a target for the old server's replicas.

**Cause.** A known name with another disk is accepted only while it is removed. The manual said to start the server and activate it,
so a script activated it before it had registered.

**Fix.** The procedure waits until the server is online. The code is unchanged, so there is no new test. The tester's run with that wait passed.

**Cost.** One more step in the procedure.
