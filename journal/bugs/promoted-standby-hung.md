# A migrated guest's reads hung without the controllers

**Found by** a model tester, on real processes. The source of a handoff exited while the destination's gateway was partitioned from the controllers.

**Cause.** The controllers made the standby the holder, with a new generation. The primary refused the old one, and only a controller could tell the gateway why.

**Fix.** A replica answers that generation with its config.

**Cost.** None is known; nothing was measured.

**Test.** The fault test `read_from_promoted_standby_without_controllers`.
