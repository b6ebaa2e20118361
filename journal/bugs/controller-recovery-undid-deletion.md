# A recovery from a current directory undid a deletion

**Found by** a model tester. The volume's servers were down at `volume delete`, and it was live after the recovery.

**Cause.** A deletion is a change of the name, and the directory's name counted only if no replica was reported.

**Fix.** The name of a current directory decides if its config follows that of every replica.

**Cost.** None.

**Test.** `keep_deletion_that_only_the_current_directory_has`.
