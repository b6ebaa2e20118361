# The group of an unconfirmed volume was called deleted

**Found by** a model tester.

**How it showed.** A controller recovery had left one volume of a group unconfirmed. `rollback-group` and `clone-group` said that its snapshot was deleted. If only that volume had the group, `delete-group` said that it did not exist,
and it returned later. By reading, a tenant's deletion of such a group succeeded without an effect, and the command line could choose another group of the same name.

**Cause.** Only the deletion's route looked at the kept directory's records. The list, from which the command line takes the ID, and the check of a tenant's ownership did not.

**Fix.** Both include the unresolved volumes. A rollback and a clone refuse the group as the deletion does, and a request that names such a volume no longer calls it unknown.

**Cost.** While volumes are unresolved, each group request scans their snapshots.

**Test.** `list_group_of_unresolved_volumes_and_refuse_its_use`.
