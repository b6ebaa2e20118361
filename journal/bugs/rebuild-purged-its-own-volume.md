# The rebuild of a deleted volume caused its purge

**Found by** a model tester, in 5 of 5 runs. An earlier tester had seen it once.

**Symptom.** A server returned on a small empty disk, and received the third replicas of four deleted volumes. Two of them were purged, although their other servers had ample space.

**Cause.** Placement accepts a server up to the level `low`, but the purger acts from `filling` on. A deleted volume that fitted nowhere also made the purger remove older items.

**Fix.** A deleted volume's replica goes only to a server that stays `normal`, and no item is purged to make room for it.

**Failed attempt.** The first fix passed its test, but not the tester's script. Just after a registration, the ledger still listed the replicas of the previous disk, so it reserved nothing for them.
Such a placement now waits for the boot's first complete report.

**Cost.** Such a volume can stay degraded, and block a drain, until it expires or is purged.

**Remains.** Live data that arrives later can still make the server `filling`, which purges as documented.

**Test.** `purge_nothing_for_the_rebuild_of_a_deleted_volume`.
