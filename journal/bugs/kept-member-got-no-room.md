# The replacement of a kept member got no room

**Symptom.** A server with a replica of 240 MiB died, and no other server had room for it. The volume stayed `blocked`, although three small moves would have made room.

**Cause.** Room claims and early purges looked for blocked rebuilds among the unsettled volumes. A volume that keeps its absent member has a settled config.
The test of the claims evicted the member first.

**Fix.** Both also take the volumes that `status` reports as blocked. Test: `make_room_for_the_replacement_of_a_kept_member`.
