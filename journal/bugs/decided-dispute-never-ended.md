# A primary in a dispute's minority returned EIO indefinitely

**Found by** a model tester, on real processes. A verification ran while one backup was down. After its return, the [dispute](disputed-block-was-served.md) was decided
against the primary, which stayed the primary and refused the region.

**Cause.** Only a verification or a session took a member's vote. The periodic comparison just recorded its result.

**Fix.** It now takes the vote of the member that it outvotes, if the stored disputes exclude that member and neither of the others. The member is then rebuilt.

**Cost.** The volume has two members during that rebuild.

**Remains.** Without two members that are right in every disputed region, no member is rebuilt. The regions in which the primary is wrong return EIO until
an operator moves the primary or overwrites them. `rebuild_two_members_that_differ_in_separate_regions` is an expected failure.

**Test.** The simulator's `rebuild_minority_primary_without_second_verification`.
