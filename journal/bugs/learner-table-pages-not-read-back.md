# A learner's table pages were not read back

**Found by** a model tester, from two simulator seeds, and then on real processes.

**Symptom.** A learner's disk lost its first write to the table file. It was declared in sync with 8 MiB unreadable.

**Cause.** Filled regions are merged 256 at a time, so most pages are written after the digests of their regions, which had used the deltas. The barrier used the stored hashes of the groups.

**Fix.** A learner that reads all its blocks computes its barrier from every table page on its disk. That cannot cover a page which is installed after the barrier's view, so an incomplete replica
also reads back each page before it drops the deltas, and writes it up to four times.

**Cost.** A rebuild reads its table twice more, which is 1.6% of its data (calculated).

**Tests.** `find_a_damaged_table_page_at_the_barrier` and `repeat_a_table_write_that_the_disk_has_dropped`.
