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

**Fourth fix.** A clone of a migrated volume has that lineage too, and the migration records no revision or time that would date it. Refusing every clone with a reused name would stop the running guests of recreated virtual machines.
The replicated state cannot get a field for that at cluster version 5. But each leader chooses the random ID of its timeline, and the state keeps each timeline's first revision. So the first leader after the migration now
puts a tag of 24 bits into that ID, and a volume whose ID has a later revision follows the migration. No entry changes its effect. The first version lost the tag if the next leader started before any revision was allocated, because its timeline then replaces the tagged one. If 0.3.0 has migrated the cluster, only the clones since the first leader of 0.3.1 are dated.

**Fifth fix.** A model fixer noted that a gateway learned of the upgrade only from cluster version 5, which it misses if it first starts after the finalization. A reader file in the format of ca7fcc2 now proves the upgrade too,
and the leader marks replacements at every version.

**Sixth fix.** A model tester showed five more cases on real processes, one with an overwritten block.

| Case | Fix |
|---|---|
| The first listing lacks the name, because its volume was deleted or not granted then (three cases) | An earlier client's first connection to such a name requests another listing. It is refused if the leader marks the volume, which is otherwise recorded for that name |
| A snapshot is retaken before the gateway's first start | The leader dates the snapshots of migrated volumes by their IDs |
| A volume with an old snapshot is restored under the name | The volume of a snapshot is compared with the listing too. The leader marks a restored volume while its event is in the log |

The leader knows only the last 1,024 deleted names, so a name that is first opened after more deletions counts as new. Marking every later volume once that list is full
would refuse each earlier client every new disk in a busy cluster. `mark_replacement_in_listing_after_1024_deletions` is an expected failure.

**Open.** 5c46859 leaves no file, and detaches its volumes when it stops, so the finalization does not wait for it. Its first start then equals that of a new gateway. Treating every new gateway of a migrated cluster as upgraded
would restrict all credentials from before its start, for good. `refuse_replaced_volume_on_gateway_of_5c46859_that_starts_after_finalization` is an expected failure.
The rules compare the gateway's clock with those of the leader and the issuer.

**Cost.** Such a client is also refused a snapshot whose name is new. One listing for each file at the upgrade. An earlier client needs the controllers for its first connection to a later name, and IDs once that name is reused. The tagged timeline has 40 random bits instead of 64.

**Tests.** `keep_first_revision_after_migration_through_changes_of_leader`, `restrict_only_processes_that_precede_an_upgrade`, `restrict_only_credentials_that_precede_an_upgrade`, `refuse_replaced_exports_to_clients_from_before_upgrade`,
`refuse_volume_that_was_replaced_before_first_start_of_upgraded_gateway`, `refuse_clone_that_has_replaced_a_volume_before_first_start_of_upgraded_gateway`,
`refuse_replaced_volume_on_gateway_of_ca7fcc2_that_starts_after_finalization`, `refuse_later_volume_of_name_that_first_listing_of_upgraded_gateway_lacks`,
`refuse_restored_volume_and_snapshots_to_clients_from_before_upgrade` and `refuse_volume_that_was_restored_under_other_name_before_first_start_of_upgraded_gateway`.
