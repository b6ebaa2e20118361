# A conditional detach of a handoff's source ended the destination's token

**Found by** a model's design review, and reproduced by a model tester with the API, the CSI driver's unpublish and `volume unmap`.

**Cause.** The condition compared only the holder, and the command then revoked both gateways.

**Fix.** From cluster version 7, it ends only the source, and a destination with a client or a required token takes over. Before that, the leader refuses it with `handoff_pending`.
**Rejected.** Ignoring the request would leave the token of an unpublished node valid.

**Cost.** None after the finalization. **Test.** `leave_volume_to_destination_at_conditional_detach_of_source`.
