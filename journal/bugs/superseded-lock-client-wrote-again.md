# A superseded process wrote again under a name with a lock token

**Found by** a model tester. A QEMU on `db+7` lost its gateway, the volume moved away and back, and QEMU's resent write replaced its successor's block. It also reached a later volume of that name.

**Cause.** The [check for superseded processes](lifted-fence-readmitted-old-guest.md) covered only plain names. It assumed that a lock client reconnects with its generation, as imports do.

**Fix.** One rule selects the names that are recorded and checked: plain ones, and those with a lock token but no generation. The latter are refused instead of read-only, like every client that has asked for the right to write.
A reload also creates the missing record of such a connection.

**Cost.** One write of the gateway's file for the first connection of each import and export.

**Test.** `refuse_superseded_process_with_lock_token`.
