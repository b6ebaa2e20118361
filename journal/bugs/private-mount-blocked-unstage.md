# An unrelated pod kept a volume on its node

A model tester started a pod with a `hostPath` of `/` while a volume was staged.

**Cause.** That pod had a private copy of the staging mount.

**Fix.** The driver removes the staging directory and creates it again, which detaches all copies.

**Test.** `stage_and_unstage_beside_unrelated_processes`.
