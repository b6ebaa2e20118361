# A primary in a dispute's minority returned EIO indefinitely

**Found by** a model tester, on real processes. A verification ran while one backup was down. After its return, the [dispute](disputed-block-was-served.md) was decided
against the primary, which stayed the primary and refused the region.

**Cause.** Only a verification or a session took a member's vote. The periodic comparison just recorded its result.

**Fix.** It now takes the vote of the member that it outvotes, if the stored disputes exclude that member and neither of the others. The member is then rebuilt.

**Cost.** The volume has two members during that rebuild.

**Second fix**, by a model fixer. Without two members that are right in every disputed region, no member was rebuilt. If two members are in minorities, each now
repairs its decided regions from their majority, like damaged blocks, and keeps its vote.

**Cost.** Such a member rewrites those regions every 2 s until the comparison matches.

**Tests.** The simulator's `rebuild_minority_primary_without_second_verification` and `rebuild_two_members_that_differ_in_separate_regions`, and the fault test
`repair_two_members_whose_wrong_blocks_have_valid_checksums`.
