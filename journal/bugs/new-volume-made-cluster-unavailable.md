# The creation of a volume made the status say "unavailable"

**Found by** a model tester, on commit ca7fcc2.

**How it showed.** `tervol status` said "Safe, but unavailable" for 0.1 s whenever a volume was created.

**Cause.** A volume without a primary counted as unavailable, also before its first election.

**Fix.** The cluster's status ignores a new volume whose three members are online, for two failure timeouts. The volume's own health is unchanged, because it serves no I/O yet.

**Cost.** None.

**Test.** `report_new_volume_as_unavailable_only_once_its_first_election_is_overdue`.
