# Old servers wrote into a new cluster's files

**Found by** a model tester: `rm -rf` of a running local cluster, then `cluster up` in the same directory.

**Symptom.** About 30 s later, 6 of the new cluster's 30 volumes read as EIO.

**Cause.** A server locked its directory by descriptor, but opened, listed and removed files by path. Both clusters allocate the same replica IDs, so an old
server's next checkpoint opened the new server's files. A controller replaced its snapshot by path too.

**Fix.** Both use `openat`, `unlinkat` and `renameat` on the descriptor that they opened at their start. In a removed directory no file can be created, so
the old node fails there. There is no cost.

**Tests.** `use_no_file_of_a_new_directory_with_the_same_path` in `tervol-storage`, and `save_no_snapshot_in_a_new_directory_with_the_same_path` in
`tervol-controller`.
