# A superseded process wrote again under a name with a lock token

**Found by** a model tester. A QEMU on `db+7` lost its gateway, the volume moved away and back, and QEMU's resent write replaced its successor's block. It also reached a later volume of that name.

**Cause.** The [check for superseded processes](lifted-fence-readmitted-old-guest.md) covered only plain names. It assumed that a lock client reconnects with its generation, as imports do.

**Fix.** One rule selects the names that are recorded and checked: plain ones, and those with a lock token but no generation. The latter are refused instead of read-only, like every client that has asked for the right to write.
A reload also creates the missing record of such a connection.

**Second fix.** A model tester showed that the refused process could still write under `db`, because the gateway looked its lost connections up by export name.
A lost writable connection now counts for the plain name and every lock token of its volume. No ordinary client changes its name when it reconnects.

**A lead that was no bug.** A reload records an import's connection without its generation. That record counts only once the connection is lost, and only for names without a generation.
An import opens such a name once, before its first write, and exits when it loses a connection.

**Cost.** One write of the gateway's file for the first connection of each import and export.

**Tests.** `refuse_superseded_process_with_lock_token` and `list_lost_writer_under_each_writable_name_of_its_volume`.
