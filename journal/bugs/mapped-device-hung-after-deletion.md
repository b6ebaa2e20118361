# A mapped device hung after a deletion and a gateway's restart

**Found by** a model tester. Without the restart, the same requests failed with EIO.

**Cause.** The mapper could not reconnect, and let the requests wait. It had to, because a gateway with the wrong credentials gave the same refusal as for an ended token, and a failed write loses cached data.

**Fix.** The leader and the gateway answer `TokenEndConfirmed` if the token's own volume is deleted, or has no such token on any gateway. The leader confirms no end of a live volume's token during a controller recovery.
The mapper then gives the kernel a socket of its own, and answers each request with EIO. For a snapshot, every refusal that is not temporary suffices: a failed read loses nothing, and the mapper
keeps trying, so the device recovers after a `volume restore`. If the mapper dies, the socket fails, and the next mapper repeats all that.

**Rejected.** A disconnection, as for a pod's device. It frees the number of a device that nobody has open, so a script with the old path could write to the next volume.

**Cost.** The leader sends the new refusal only from cluster version 7, because a gateway of release 0.3.0 cannot decode it. A mapped snapshot's reads fail, instead of waiting, while its gateway has the wrong credentials.

**Tests.** `fail_requests_of_deleted_mapped_volume_after_gateway_restart`, `confirm_end_of_token_only_if_no_gateway_has_it`.
