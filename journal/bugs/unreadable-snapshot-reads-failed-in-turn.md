# Concurrent snapshot reads of an unreadable region failed one per 30 s

**Found by** a model tester, with a held region: three reads failed after 30, 60 and 90 s, so a backup with 32 in flight would hang for 16 minutes.

**Cause.** The first `Unreadable` reply made the reader try the next replica. The other reads' replies then belonged to an earlier attempt, and were dropped before they had started their timeouts.

**Fix.** Such a reply starts its read's timeout in any attempt. Each attempt resends all reads, so each still reaches every replica.

**Changed test.** `hold_region_of_snapshot_and_refuse_its_clone` relied on the bug: its reader's second query outlasted the first by 30 s, and succeeded after the resolution. It now lets both fail first.

**Cost.** None. **Test.** `time_out_concurrent_damaged_reads_together`.
