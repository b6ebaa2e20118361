# A reader continued on another snapshot after the upgrade from 5c46859

**Found by** a model tester, from a caveat in the manual, with a paused QEMU and a replaced `db@nightly`.

**Cause.** The gateway had no record of the earlier release's connections.

**Fix.** A process that precedes the [upgrade](upgraded-guest-overwrote-successor.md) needs a name with IDs for a snapshot that was created after it. The listing has each snapshot's creation time for that.

**Second fix.** That covered neither a replaced volume, nor a client over TLS or outside the PID namespace. An unidentified process now counts as earlier until a reboot, and a TLS client if its
credentials precede the gateway's first start, which a second, durable file records. The gateway saves its first listing of the volumes, and treats each entry as a lost connection of every earlier client.

**Rejected.** Refusing every volume from after the upgrade needs no listing, but a running guest could not add a disk. The controllers' last 1,024 deleted names would make every name look reused in a busy cluster.
The earlier releases' own files cannot replace either: they are not converted.

**Third fix.** A volume that was replaced before that listing looked like the original. The leader now marks each volume that lacks the migrated lineage and has the name of a deleted one, and an earlier client waits for the listing.
Either condition alone would refuse too much: a new name, or a running guest whose name was reused long before the upgrade.

**Open.** A clone of a migrated volume has that lineage too, and the migration records no revision or time that would date it. Refusing every clone with a reused name would stop the running guests of recreated virtual machines.
`refuse_clone_that_has_replaced_a_volume_before_first_start_of_upgraded_gateway` is an expected failure.
The rules compare the gateway's clock with those of the leader and the issuer.

**Cost.** Such a client is also refused a snapshot whose name is new. One listing for each file at the upgrade.

**Tests.** `restrict_only_processes_that_precede_an_upgrade`, `restrict_only_credentials_that_precede_an_upgrade`, `refuse_replaced_exports_to_clients_from_before_upgrade` and
`refuse_volume_that_was_replaced_before_first_start_of_upgraded_gateway`.
