# A controller led with a damaged or foreign log

Model testers found this on release 0.1.0, with three triggers: a flipped bit in `controller.redb`, a failed flush followed by a restart and a
reboot, and a directory of an earlier cluster. Once that controller led, volumes read other volumes' data and the servers deleted replicas.

**Cause.** redb verifies checksums only after a crash. After a failed flush, its repair read pages that existed only in the page cache. The log
store accepted gaps. A skipped entry shifts every later ID. Raft requests did not say which founding they belonged to. A group ID had been added
since the release, but it was 0 in every upgraded directory, so those still accepted each other.

**Fix.** Each start evicts the file from the page cache, verifies all checksums, and requires consecutive indexes that join the snapshot. An
upgraded directory takes its cluster ID as its group ID. `recovery start --from-directory` reads through the same checks.

**Cost.** A start reads the whole file, and replays the log one more time.

**Tests.** In `raft_cluster`: `refuse_log_with_flipped_bit`, `refuse_log_with_missing_entry`, `refuse_format_2_directory_of_another_cluster`.
None covers the eviction: without it, the checksums refuse the directory after the next reboot.
