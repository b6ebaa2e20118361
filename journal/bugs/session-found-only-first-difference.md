# A session's first difference hid all further ones

**Found by** a model that read the code. In the simulator, a primary with two wrong blocks refused the first and kept serving the second.

**Cause.** Each rebuild session ended at the same first mismatch, and nothing else compared the later regions.

**Fix.** Once members differ in a disputed region, the primary compares all their regions. If a former member is in an undecided dispute, one of its sessions continues
to the last region without advancing the watermarks.

**Cost.** Those replicas read all their data once more, and again after a failover while they still differ.

**Tests.** The simulator's `dispute_every_region_in_which_members_differ` and `dispute_every_region_in_which_former_member_differs`.
