# A returning backup was never readmitted on full disks

**Found by** a model tester, on real processes. A guest filled three servers, and one backup was stopped until its eviction. It stayed out although it had missed no
write. After a second crash, reads and the trims that would have freed space waited.

**Cause.** A full server got a reservation only for a catch-up that would end its shortage.

**Fix.** While a volume's writes fail for lack of space, a catch-up may run as long as half of the server's reserve stays free. Other volumes do not get that,
because their next write would evict the full replica again.

**Wrong guess.** The first test restarted the backup and passed without the fix: the simulated catch-up ended before the server's first report of its space.

**Cost.** A catch-up may use half of a full server's reserve.

**Test.** The simulator's `readmit_returning_backup_on_full_disks`.
