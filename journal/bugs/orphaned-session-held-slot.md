# A volume without running members kept its rebuild slot

**Found by** a model tester, by reading. A controller test confirmed it.

**Cause.** Only the primary or an election ended a session. When all members died there was neither, so the learner's server had one slot fewer for other rebuilds.

**Fix.** The leader ends the session once no member is online and the primary has been lost for five failure timeouts. The learner keeps its progress.

**Cost.** None is known; nothing was measured.

**Test.** The controller's `free_the_rebuild_slot_of_a_volume_without_running_members`.
