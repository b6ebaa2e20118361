# A reserved clone never got a primary

**Found by** a model tester. Two servers paused during `volume clone`, and `volume attach` reserved the clone meanwhile. It stayed
unavailable after they resumed.

**Cause.** After its timeout, the controller proposed only to abandon the clone, and the state machine refuses to delete a reserved volume.

**Fix.** A clone that cannot be deleted continues its election. **Cost.** None.

**Test.** `elect_a_primary_for_a_late_clone_that_is_reserved`. Its first version dropped all seal reports and passed without the
fix, because the first report of an election restarts that timeout.
