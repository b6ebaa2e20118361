# A reload ran the old target of a symbolic link

**Found by** a model, by reading.

**Symptom.** The gateway was started through a link, which an upgrade then changed. The reload reported success, and the old program kept running.

**Cause.** The gateway took its path from `/proc/self/exe`, which resolves links.

**Fix.** It keeps the path that was passed to `exec` (`AT_EXECFN`).

**Cost.** None. A gateway that an earlier version started needs one restart to learn that path.

**Test.** `execute_new_target_of_symbolic_link_at_each_reload`.
