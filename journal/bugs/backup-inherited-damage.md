# A confirmed backup inherited a missing or damaged pack

**Found by** a model tester.

**Symptom.** Every backup after the damage succeeded and could not be restored. `create --full` did not end that if an incremental backup overlapped it, because
that one became the next base.

**Cause.** An incremental backup referred to its base's packs, and to the indexes of unchanged windows, without reading them. A resumed one trusted the objects
of its first attempt.

**Fix.** `create` authenticates every inherited index and pack, and reads the live blocks of a bad pack from its own snapshot again. It authenticates an earlier
attempt's packs too, and is discarded if a stored index refers to a bad one. No chain of bases needs to be tracked then.

**Cost.** Each backup downloads all data that it shares, and may need 256 MiB more memory. With 1 GiB of data, 10 MiB of changes and a repository in memory,
three backups took 0.3 to 0.4 s in a directory and 0.4 to 0.5 s in MinIO, against 0.1 to 0.2 s before (development build, busy machine). A remote store's
download rate sets the time instead. `--no-verify-base` only lists the packs, and took 0.2 s.

**Tests.** `store_inherited_data_again_in_changed_and_unchanged_windows`, `confirm_no_resumed_backup_whose_earlier_attempt_is_damaged`.
