# `prune` kept only a backup that could not be restored

**Found by** a model tester.

**Symptom.** After the loss of a prune's catalog version, its backup was listed again without data. The next `prune --keep-last 1` removed every other backup.

**Cause.** The policy counted every complete entry, and the roots were read only after the catalog had changed.

**Fix.** Before it removes anything, a prune follows the roots and indexes of the backups that it keeps in place of others, and lists their packs. One with a
missing or unreadable object stays, but does not count.

**Cost.** One read and one listing per GiB of each kept backup. Damage within a pack is not seen, because that needs its download.

**Tests.** `count_no_backup_with_a_missing_object`.
