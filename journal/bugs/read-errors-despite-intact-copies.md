# Reads failed although their blocks had intact copies

**Found by** model testers, with unreadable sectors and corrupt blocks on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One bad sector per replica, in different blocks, gave EIO. One in a table file blocked every catch-up | A failed read counted all its pages as damaged, so the wrong blocks were repaired or requested | The store reads them again one by one | `report_only_the_block_of_a_bad_sector_as_damaged` |
| After 30 s, a snapshot's reader got EIO for each block that was corrupt on one replica | One damage timer per connection | One per operation | `time_out_each_damaged_read_separately` |
| All reads of a snapshot failed once the base of its dirty bitmap was deleted | The reader failed as a whole | Only the comparisons with that base fail | `fail_only_comparisons_with_deleted_base` |

**Failed attempt.** With concurrent reads of the single pages, the bad table sector still blocked the catch-up. The block layer probably merged them again.

**Cost.** A failed read of 1 MiB is followed by 256 sequential ones.

The simulator no longer excuses an `Unreadable` error, except for a snapshot of a volume that has had a single member.
