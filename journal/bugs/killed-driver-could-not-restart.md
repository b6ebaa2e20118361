# A killed CSI driver could not restart

A model tester killed the driver during an unmount while the gateway was down. Every volume of the node then hung.

**Cause.** The container cannot end while `umount` waits for the device, and the only mapper was a thread of that container.

**Fix.** A second container reconnects the devices. It disconnects none, because only the driver's process can exclude the reuse of a number meanwhile.

**Test.** `move_pod_from_lost_node_and_expand_its_volume` restarts the gateway while the driver is stopped.

One of the tester's two scripts still showed the hang, because it starts no second container. It passes with one, and so does the script that uses the manifest under a kubelet.
