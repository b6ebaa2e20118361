# A damaged block hid a divergent one

**Symptom.** One member had a wrong block with a valid checksum, and a block that failed its checksum, in one region. A comparison reported only the damage and held nothing.
The wrong block was served until the next comparison, up to a day later, and a drain could delete the only right copy.

**Cause.** A member that finds damage answers without a digest. The others agreed, and the region counted as compared.

**Fix.** What a member could not read is compared again, after 50 ms and then at doubling intervals. A retirement waits for the first of those rounds.

**Rejected.** Waiting for each repair within the comparison would serialize the repairs of a lost data file, and add a timeout for each region without an intact copy.

**Second fix.** The first one relied on a repair, so a block without an intact copy hid its region for good, and a table page without one hid the whole volume from
the periodic comparison. An answer with damage is now followed by a record that asks for one digest per block, and any two replicas are compared in the blocks that both can read. Two
damaged copies of a block are compared by their stamps and stored checksums. A barrier with damage continues with all data, like one that differs. The proof of a former member shares the code.

**Also rejected.** Comparing only the stored checksums of a damaged region would hold it for a wrong checksum, which a repair corrects, and cannot compare a region with a lost page.
Bisecting the region needs up to 511 records, each with a flush.

**Tests.** `hold_region_with_unrepairable_block`, `hold_region_with_unrepairable_block_in_proof`, `hold_region_with_unrepairable_table_page`,
`hold_region_of_member_with_detectable_damage`, `hold_damaged_region_after_late_repair` and `retire_no_member_with_divergence_in_damaged_region`.
