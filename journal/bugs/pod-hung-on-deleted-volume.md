# A pod on a returning node hung on a deleted volume

A model tester deleted a claim while its node was lost. After the gateway's restart, the old pod's write waited for ever, and the node could not remove the device.

**Cause.** The driver disconnects a device only if its token has ended, and the controllers answered that the name was unknown.

**Fix.** The leader answers that the token has ended if it is from this cluster, and its volume is retained as deleted, or is absent while no recovery is open and no volume is missing.
Treating every unknown name as final was rejected: a gateway with another cluster's credentials, or a recovery that awaits a server, would fail the requests of healthy pods. Staging still returns `NotFound`, for which it asks with `NBD_OPT_INFO`.

A device of `volume map` has [its own fix](mapped-device-hung-after-deletion.md).

**Tests.** `fail_requests_of_deleted_volume_on_returning_node`, `report_end_of_token_of_deleted_volume_only_in_its_cluster`, `report_no_end_of_token_whose_volume_a_recovery_may_still_find`.
