# Overwriting a held region did not end the hold of a clone

**Found by** a model tester. The runbook's overwrite left the region unreadable, although the clone had no snapshot.

**Cause.** The clone's hidden image kept the divergent version alive, and a hold ends only when all live versions are equal.

**Fix.** A clone gives up its image when it holds a divergent region.

**Cost.** It no longer offers that image to new replicas of its siblings.

**Test.** `release_overwritten_region_of_clone`.
