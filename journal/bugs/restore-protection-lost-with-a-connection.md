# A connection reset left a restore unprotected, or its backup protected forever

**Found by** a model tester.

**Symptom.** After one reset of the restore's catalog write, a prune deleted the backup under it. If only the response was lost, no policy ever removed the
backup.

**Cause.** `object_store` does not repeat a conditional PUT that may have taken effect. The restore took every error for a read-only repository, and then never
ended the protection.

**Fix.** `create_object` repeats the request up to four times; its callers recognize their own object. A restore continues unprotected only if the store refuses
the write as read-only or full, and uses the reserve file first.

**Cost.** A store that refuses writes in another way needs `restore --no-protection`.

**Tests.** `repeat_a_conditional_write_after_a_connection_reset`, `distinguish_refused_writes_from_temporary_failures`.
