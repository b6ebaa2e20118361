# Restored controllers were accepted after all servers had restarted

**Found by** model testers. They restored all controllers from copies that preceded a forced detach, a grant removal, a snapshot or the
restoration of a volume, and restarted the servers. The fenced gateway wrote again, or a name returned another volume's data.

**Cause.** A server kept its configs only in memory, so it could compare only the IDs on its disk. A fence leaves none. Restored controllers also
allocate the lost revisions again, so any comparison of counters passes once they have caught up.

**Fix.** Each leader starts a timeline with a random ID, and the state records the first revision of each. A config has the timeline of its revision, a
replica stores both in its header, and a heartbeat reports the newest pair. The leader refuses a server whose revision it has in another timeline. It
sends no config before that check, because the config would overwrite the evidence. Storing the revision alone was rejected: the servers'
registrations already advance the restored counter.

**Cost.** One WAL entry per replica and config, for which no acknowledgment waits. Server format 3, controller format 4 and node protocol 3.

**Limits.** A change that no remaining replica has stored leaves no evidence, such as a purge or a server's mode. The state keeps
65,536 timelines, and does not check older revisions. A leader that resumes from a copy of its memory continues its timeline.

**Tests.** `refuse_restored_controllers_that_lack_a_*`, the simulator's `refuse_controllers_with_greater_ids_that_lack_a_*`, and
`send_no_config_before_the_first_heartbeat`.

## Reused volume IDs

A later model tester restored controllers that only three of seven servers refused. A new volume got the ID of one that they had lost, and the controller recovery then deleted
the older volume's replicas as surplus copies of the newer one.

Creations and clones are now refused while any connected server has a newer state of this cluster (`create_no_volume_while_a_server_has_a_newer_state`). One such server can
therefore stop them. A [random gap](restored-controllers-reused-ids.md) covers the case that all servers of the lost volume are offline.
