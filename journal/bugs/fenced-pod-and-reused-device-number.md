# A fenced pod and a reused device number

The manual warned that another NBD client could take the number of a fenced pod's raw device. That came from a model's review, and had not been run under a kubelet.

**Cause.** It needs a device that nobody has open. The kubelet attaches a loop device to each raw volume until its pod has ended, and the kernel gives no other client a device that is open.

**Fix.** None is needed under Kubernetes, so the warning is gone. The driver and `volume map` still skip mounted numbers.

**Test.** `move_pod_from_lost_node_and_expand_its_volume` checks that the disconnected device stays configured while the pod runs.
