# A retried grant removal failed, and kept the other grants

**Found by** a model tester.

**Symptom.** After one lost response, `grant remove` reported that a deleted volume's grant did not exist, and skipped its other patterns.

**Cause.** Only the first response had the header that reports such a removal. Any failure of an unlisted pattern ended the command.

**Fix.** A second token records that outcome for a retry. Only a pattern that is known not to exist ends the command.

**Rejected.** Taking every status 200 for a removal: the retry of a mistyped pattern gets one too.

**Tests.** `report_the_removal_of_a_retained_grant_to_a_retry`.
