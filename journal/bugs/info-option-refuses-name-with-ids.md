# `NBD_OPT_INFO` reported a volume name with IDs as unknown

**Found by** a model tester, by reading.

**Symptom.** `NBD_OPT_GO` opened `db:CLUSTER_ID.VOLUME_ID`, but `NBD_OPT_INFO` returned `NBD_REP_ERR_UNKNOWN` for it.

**Cause.** The gateway looked up the name together with its IDs.

**Fix.** It looks up the name alone.

**Failed attempt.** A listing has no IDs, so the first fix attached the volume to compare them. A query must not affect holders or handoffs.

**Cost.** `NBD_OPT_INFO` ignores a volume's IDs, so it can describe a later volume that `NBD_OPT_GO` then refuses.

**Test.** `describe_volume_with_ids_without_attaching_it`.
