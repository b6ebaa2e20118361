# Kubernetes never published a volume again after its token had ended

A model tester found this by reading. After a forced detach or a recovery, the `VolumeAttachment` kept the ended token, so no later pod on that node could stage the volume.

**Cause.** The attacher repeats a successful publish only if `ListVolumes` omits its node, and the driver had no such call.

**Fix.** The driver lists a node while its gateway has a token that a pod may have. A recovery's substitute for a lost token does not count.

**Cost.** The attacher lists all volumes once a minute. Its behavior is taken from `ReconcileVA` in its source; the tests do not run it.

**Test.** `list_node_of_volume_only_until_its_token_has_ended`.
