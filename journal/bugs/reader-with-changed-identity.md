# A reader whose identity had changed reconnected to a later snapshot

**Found by** a model fixer, by reading, for an upgrade under `hidepid`. A test showed it for a gateway that moves into a container.

**Symptom.** After the gateway's restart, a reader of `db@nightly` reconnected and got a later snapshot of that name.

**Cause.** The refusal used the comparison that readmits a writer, which is true only with proof. A process gets another identity if the gateway's version, PID namespace or access to `/proc` changes.

**Fix.** A client is refused, and its bitmap bases are limited, unless it is shown to differ from the absent reader. Removing an entry still needs proof.

**Cost.** After such a change, or if the absent reader is in another PID namespace than the gateway, other local processes may need IDs to open a replaced export of that name.

**Tests.** `refuse_replaced_snapshot_to_reader_after_gateway_enters_container` and `distinguish_processes_only_by_comparable_ids`.
