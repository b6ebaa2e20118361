# `replica export` ignored an unfinished import

**Found by** a model tester. After a killed incremental import, the image mixed two snapshots, and the command exited with 0.

**Cause.** The export did not read the mark in the replica's header.

**Fix.** The current content then needs `--salvage`, which warns. Snapshots are exported as before.

**Cost.** A replica that has missed the end of an import needs `--salvage` too.

**Test.** `export_head_of_unfinished_import_only_with_salvage`.
