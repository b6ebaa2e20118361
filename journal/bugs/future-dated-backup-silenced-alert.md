# A future-dated backup silenced the alert

**Found by** a model fixer, from reading, and shown by a model tester with a clock that was 30 days ahead for one backup.

**Cause.** The metric was the greatest time of any backup, and the rule accepted a negative age.

**Fix.** The metric is the time of the backup with the latest snapshot. The alert also fires for a time over 36 hours ahead.

**Cost.** None.

**Tests.** `report_time_of_latest_snapshot_although_an_earlier_one_is_future_dated`, and "A backup from the future is no recent one" in `alerts-test.yml`.
