# A controller recovery that knew no members confirmed a stale volume

**Found by** a model fixer, in a variant of [a model tester's find](recovery-counted-server-without-its-disk.md).

**Symptom.** No controller directory survived, and all servers had restarted. Of the two holders of a volume's last writes, one was left out and
the other started without its disk. An evicted and a replaced replica reported, and the volume served their old data.

**Cause.** Servers kept configs only in memory, so the recovery could not count the absent members.

**Fix.** A replica's header stores the epoch, the primary, the members and the learners of its last config, and the inventory reports them. The newest
one decides. A volume is `unconfirmed` if two of its members are absent.

That alone is not enough. If both backups stop at once, the primary evicts them and promotes a replica that neither knows, so their headers show only one
absent member. Unless two members report, and they include the current primary or are the whole set, an absent learner therefore counts too. So does a server
that reports no replica at all, because it may have started without its disk.

**Cost.** Server format 4, controller format 5 and node protocol 4. If one server is lost and any server is empty, the lost one's primaries and its volumes with two
members need `recovery accept`, which ends their attachments even if nothing was lost. Keeping them [served old data](accepted-volume-kept-its-holder.md).

**Limit.** A replica of an older format names no members until it has applied a config.

**Tests.** `confirm_no_stale_volume_without_known_config` in the controller's `core` tests, and the simulator's `controller_recovery::absent_members`.

**Later.** [The lock and the new recovery rules](../controller-authority.md) replace this fix, and close its open cases.
