# The controllers could not read the Raft log of the release

A model tester upgraded a cluster of release 0.1.0 to an unreleased build. All controllers exited with ``missing field `wal_positions` ``, and the
release then refused their directories too.

**Cause.** The log is JSON. Two fields and a variant had been renamed, and a number had become a struct. The log of the committed archive has no such
entry. The format version was raised before anything was decoded.

**Fix.** The old names are aliases, `WalPositions` accepts a number, and the version is raised once the log has been replayed. Reading a directory for
a recovery no longer raises it. A comparison of the two state machines showed one more difference: a digest mismatch used to clear a clone's origin.
An old entry does so again, because members with different snapshots would otherwise differ.

The test showed another bug. A server at a new address that was killed during its first start exited as a copy of itself, although no original was
online. A leader that has never heard the original now lets the newcomer wait. Letting it wait whenever the original was
not online failed the test with two real processes.

**Cost.** None is known; nothing was measured.

**Tests.** `stored_data::kill_nodes_during_migration` opens a second archive, written by the release, and compares the revision of its last event.
`format_2` in the controller's `core` tests and `refuse_log_with_missing_entry` cover the rest.
