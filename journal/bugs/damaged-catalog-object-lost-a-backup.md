# One damaged catalog object lost or hid the last backup

**Found by** a model tester.

**Symptom.** In a directory, the documented remedy made the last confirmed backup incomplete. On MinIO, `list` and `verify` silently used the previous version.

**Cause.** Each version was one object. MinIO omits an object with damaged metadata from listings, which alone determined the last version.

**Fix.** Each update also writes `catalog-copy/VERSION`, and `create` succeeds only once that exists. A reader uses either object, and requests the version
after the last listed one. Release 0.3.0 ignores the copies; both releases took turns in creating, pruning and verifying one repository.

**Rejected.** Failing every update without its copy would stop a prune on a full disk.

**Cost.** One more write per update, and two more requests per read of the catalog.

**Tests.** `keep_the_last_backup_after_the_loss_of_one_catalog_object`, `name_a_last_catalog_object_that_the_listing_omits`.
