# A reload took a closed reader for a lost one

**Found by** a model tester, in about 1 of 20 reloads. That process then got `EIO` from a dirty bitmap with a newer base.

**Cause.** The gateway saves the removal of a reader in the background, and the reload overtook that.

**Fix.** It saves the file just before `exec`. **Cost.** At most one write of each file while the shards are locked. **Test.** `forget_reader_whose_close_is_unsaved_at_reload`.
