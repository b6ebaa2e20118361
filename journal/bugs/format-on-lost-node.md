# A format on a lost node left a volume unmountable

**Found by** a model tester.

**Cause.** The driver formats only a volume without data, and its marker of an unfinished format was a file on the lost node.

**Fix.** The marker is block 0 of the volume, and names the volume. One last write replaces it by the superblock or the LUKS header, so no formatted volume has it. `mkfs` overwrites block 0 early, so it formats a sparse
file without a name, whose data the driver copies. With LUKS, that file is a detached header, and `mkfs` runs on the dm-crypt device, because the zeros of a journal must be encrypted. A staging that finds the marker discards the volume, block 0 last.
The driver still obeys and removes the marker file of release 0.3.0.

**Second fix.** A model tester cloned a volume during its format. The clone had the marker of its source, so it could never be staged. A staging with a file system or LUKS now accepts the marker of any volume.
A plain raw volume still needs its own name there, because its pod can write block 0. Passing the source's name in the volume's context was rejected, because it misses the clone of a clone.

**Rejected.**

- A marker in a block that `mkfs` does not write. If an operator then uses the volume, the marker stays, and a later staging would discard real data.
- `mkfs` on a dm-linear device whose block 0 is a loop device. Every first mount would need both modules, and the cleanup of two more devices after a kill.

**Cost.** A format needs space for the new metadata in the staging directory, up to 2 GiB for the log of a large xfs volume. It uses memory if that file system cannot have such a file. A staging reads block 0.
Raw data that an operator writes to a half-formatted volume, without changing block 0, is discarded with it.

**Tests.** `repeat_format_that_was_interrupted_on_lost_node`, `discard_interrupted_format_of_release_0_3_0_after_reboot`. The false `mkfs` of `repeat_interrupted_format_but_never_format_data` now writes block 1
instead of block 0, which the real one can no longer reach.
