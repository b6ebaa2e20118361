# The CSI driver took a device of `volume map` for its own

**Found by** a model tester, after a `volume map --force` on a pod's node. The unstage removed the operator's device instead of the pod's. The driver's mapper also disconnected every device whose token had ended.

**Cause.** The driver recognized its devices only by the volume's name and a token.

**Fix.** `volume map` ends the URI that the kernel stores with `&owner=operator`. The driver neither finds nor disconnects such a device.

**Rejected.** A mark on the driver's devices: those that release 0.3.0 has staged would never be unstaged.

**Cost.** None. A device that release 0.3.0 has mapped is treated as before.

**Test.** `keep_device_of_operator_in_unstage_and_after_end_of_its_token`.
