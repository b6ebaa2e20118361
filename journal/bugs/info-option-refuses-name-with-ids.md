# `NBD_OPT_INFO` reported a volume name with IDs as unknown

**Found by** a model tester, by reading.

**Symptom.** `NBD_OPT_GO` opened `db:CLUSTER_ID.VOLUME_ID`, but `NBD_OPT_INFO` returned `NBD_REP_ERR_UNKNOWN` for it.

**Cause.** The gateway looked up the name together with its IDs.

**Fix.** A listing has no IDs, so the gateway attaches the volume as for a read-only client, compares the IDs, and releases it.

**Cost.** That query is refused while another gateway holds the volume, as the connection would be.

**Test.** `describe_volume_only_with_its_own_ids`.
