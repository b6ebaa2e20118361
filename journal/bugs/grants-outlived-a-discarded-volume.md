# The grants of a discarded volume passed to a later one

A model tester found this regression of the unreleased fix that keeps the grants of a volume whose servers report late.

**Symptom.** After `recovery discard`, the volume's grants by name stayed. After a second recovery, a new volume of that name inherited them.

**Cause.** The discard kept the grants, and a kept directory exported the grants of unresolved volumes, but not those volumes.

**Fix.** Discarding an unresolved volume removes its grants. A kept directory also exports the records of its unresolved volumes.

**Cost.** None is known; nothing was measured.

**Test.** `pass_no_grant_of_missing_volume_through_second_recovery`.
