# The CSI driver

Kubernetes repeats calls, abandons them after a timeout, and detaches volumes from nodes that may still run. The options were compared by reasoning; only the chosen ones were built.

## The protocol's types

`k8s-csi` has CSI 1.3 and dates from 2021. Handwritten messages would share each wrong field number with the tests' client. We use `bpfman-csi`, which ships generated
code and so needs no `protoc`. It ties the driver to tonic 0.11, whose HTTP stack is a second one in the workspace, but not in the `tervol` binary.

## Publishing

A volume is published while a node's gateway has its token. The node service needs no credentials, because the token arrives in the publish context.

Reading the volume and then attaching or detaching is not enough: the request of a call that has timed out can arrive later, and end the token of a running pod.
Both conditions are therefore in the controllers. `keeps_token` makes an attach return the existing token, and a detach names the gateway and the token that the driver has seen.
The gateway alone would not distinguish two publications to one node. A late attach can still reserve a free volume for the old node. The next publication then fails and names that node, until `volume detach`.

Every detach is forced, because the call does not say whether the node is alive. A publication never is.

## Names instead of a database

Volumes have no labels. The name holds the orchestrator's name, which makes a creation idempotent, and the suffix `.luks`. With encryption only in the volume's context, a raw
snapshot could be restored under another storage class, and a pod would get its ciphertext. A snapshot's name must be unique across volumes, so the volume list has a `snapshot` filter
in place of one request per volume. A repeated creation of a clone with a greater size grows it, because that cannot be told from an interrupted first call.

## Formatting

| Format if | Verdict |
|---|---|
| `blkid` finds no signature, or the first blocks are zero | A forced recovery turns damaged blocks into zeros, so this would erase a repairable file system |
| `base:allocation` reports no data | **Chosen.** An interrupted format leaves data, so a marker with the token permits discarding it |

If the node is lost during the format, the empty volume fails to mount, and its claim must be recreated.

## A node that returns

After its gateway's restart, a device with an ended token would wait for ever. Its pod could not be killed, so the kubelet would never unpublish it. The driver's mapper
therefore disconnects a device after that one refusal. `tervol mapper` still [waits](block-devices.md).

That opened another hole. A raw device that no process has open vanishes at its disconnection, but the pod's bind mount remains, and the kernel gives the next volume the same number.
`tervol-device` therefore chooses a number that no mount has. At first only the driver did, so `volume map` on that node took the old pod's number. Another NBD client on that node could still take it.

## Tests

The cluster and the Kubernetes control plane run natively, and only the nodes are emulated; `socat` relays the gateway's socket. The guest cannot run containers from its initramfs, so it first moves to a tmpfs.
