# One manifest copy that could not be opened stopped the start

**Found by** a model tester, who cleared the inode of `manifest.1`.

**Symptom.** The server exited with "Structure needs cleaning", although `manifest.0` was intact.

**Cause.** A start failed at the first file that it could not open.

**Fix.** Such a copy counts as damaged. Its name cannot be reused, and one copy alone would not survive a torn write, so the next usable name, such as
`manifest.2`, replaces it. A start reads all copies, continues with the newest, and removes those that it no longer writes. There is no cost.

**Test.** `keep_two_manifest_copies_if_one_cannot_be_opened` in `tervol-storage`.
