# Space that nothing reads stays allocated (open)

Neither case affects what a guest reads, and deleting the volume returns the space. No fix was attempted.

| Trigger | Found by | Cause | What a fix needs |
|---|---|---|---|
| A rollback's target is deleted while a later snapshot remains, and both branches have overwritten its blocks | A model tester | A layer with two children keeps all its versions live, until one child is deleted | Liveness that depends on other layers' versions. That changes what rebuilds copy and digests cover |
| A table page or a frame of free slots is damaged | Known from the design of the block table | It was the only record of those addresses | A scan of all table pages that frees what none refers to, and that is safe against transient read errors |

**Tests.** The two expected failures in `tests/store/known_issues.rs` of `tervol-storage`.
