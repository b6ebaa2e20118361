# The guest of a discarded volume continued on its successor

**Found by** a model tester, on e34121e too. After `recovery discard` and the import of a backup under the name, QEMU reconnected and read data older than its own write.

**Cause.** Only a reconstruction fenced a name.

**Fix.** A discard does too, also from the gateways that are already admitted, unless the kept directory has purged the volume or another volume has the name.

**Cost.** The next volume with the name needs `recovery admit`, or `volume attach` if the admission came first. The command is new in the Raft log, so it needs a
majority of upgraded controllers, and an older follower stops at it until its upgrade.

**Test.** `fence_later_volume_with_name_of_discarded_volume`.

**Later.** [The lock and the new recovery rules](../controller-authority.md) replace this fix, and close its open cases.
