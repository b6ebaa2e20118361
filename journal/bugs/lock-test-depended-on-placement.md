# A test of the controllers' lock depended on the placement

**Found by** a repeated run of the suite. `lock_restored_controllers_that_lack_a_grant_removal_and_a_purge` failed in its set-up: `grant remove` timed out
while it waited for the volume's primary.

**Cause.** The test left `server-1` and `server-2` stopped, whatever they held. In that run they held two of the volume's three replicas. Those two could still have
served a partitioned gateway, so the command was right not to confirm the removal. The test predates that wait.

**Fix.** The test stops one member and one spare server in each of its two phases. Its commands and assertions are unchanged.
