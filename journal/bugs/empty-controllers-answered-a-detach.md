# A volume stayed attached after a controller recovery

A model tester found this on 9ef9fcb, in 3 of 41 random recoveries.

**Symptom.** A guest stopped while the controllers were down. After the recovery its volume was still attached, and other gateways were refused.

**Cause.** Before `recovery start`, the empty controllers answered the gateway's pending detach with `VolumeDeleted`. A gateway shard compared
cluster IDs only if it had an attached volume, so it dropped the detach.

**Fix.** A shard keeps the cluster ID of its latest attachment, also across a reload. Only that cluster's answer ends a detach. It is dropped once the shard
attaches a volume of another cluster.

**Cost.** If the controllers are reinitialized and never recovered, the gateway repeats the detach until then.

**Tests.** `repeat_detach_that_another_cluster_has_answered`, `drop_detach_after_attaching_in_another_cluster`.
