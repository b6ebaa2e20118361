# Full servers kept replicas that share their data with a clone

**Found by** a model tester, on real processes. Writes failed with ENOSPC for over a minute beside three empty servers.

**Cause.** A replica left a filling server only if that freed space at once. Shared blocks are freed only when the source and all clones have left.

**Fix.** Any replica with data may leave a `full` server. Lower levels keep the old rule, because the first move makes a second copy and frees nothing.

**Cost.** A moved replica stores a second copy of the shared blocks until the others have followed.

**Test.** The simulator's `move_shared_data_off_full_servers`.
