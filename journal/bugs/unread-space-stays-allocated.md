# Space that nothing reads stays allocated (open)

This does not affect what a guest reads, and deleting the volume returns the space. The leak of [a damaged table page](damaged-table-page-leaked-space.md) is fixed.

| Trigger | Found by | Cause | What a fix needs |
|---|---|---|---|
| A rollback's target is deleted while a later snapshot remains, and both branches have overwritten its blocks | A model tester | A layer with two children keeps all its versions live, until one child is deleted | Liveness that depends on other layers' versions. That changes what rebuilds copy and digests cover |

**Tests.** The expected failure in `tests/store/known_issues.rs` of `tervol-storage`.
