# A fenced guest could reach a later volume once its fence was forgotten

**Found by** a model's review of the manual. The controllers keep the fences of the last 16,384 deleted names.

**Cause.** Only that list kept a guest with a plain name from the next volume of its name.

**Fix.** The gateway [records](lifted-fence-readmitted-old-guest.md) the volume ID of each writable connection, and refuses a process that has lost one any other volume of that name, until it exits.
**Rejected.** Refusing deletions at the limit would stop a cluster whose names never return, such as those of the CSI driver.

**Cost.** None beyond that record. **Tests.** `refuse_client_of_replaced_volume_before_it_becomes_the_writer` and `keep_superseded_process_from_writing_after_its_fence_is_lifted`.
