# A purged volume gets the name of one whose servers are absent (open)

**Found by** a model tester, on real processes: in 2 of 2 runs on 7ef8d6e, and 3 of 4 on e34121e.

**Symptom.** A volume's servers missed its purge, and restored controllers raised its revision. A recovery without a directory omitted two servers of the
volume that had reused the name. That name then led to the purged volume's data. The successor became `recovered-ID` when its servers returned.

**Cause.** Once all known servers have reported, a claimant with a lower revision and only one replica counts as deleted. Servers that are down never register with
the new controllers, so they are not known.

**Failed attempt.** Without that rule the name went to neither volume. But a model tester showed that one stale replica then took the name from a renamed, live
volume, with no restore at all. Both histories produce the same inventories, because a stored membership names replicas and not their servers. Adding the
servers would change the format, and was not attempted.

**Test.** `give_no_name_to_purged_volume_while_servers_of_its_successor_are_absent`, as an expected failure.
