# A damaged block hid a divergent one

**Symptom.** One member had a wrong block with a valid checksum, and a block that failed its checksum, in one region. A comparison reported only the damage and held nothing.
The wrong block was served until the next comparison, up to a day later, and a drain could delete the only right copy.

**Cause.** A member that finds damage answers without a digest. The others agreed, and the region counted as compared.

**Fix.** What a member could not read is compared again, after 50 ms and then at doubling intervals. A retirement waits for the first of those rounds.

**Rejected.** Waiting for each repair within the comparison would serialize the repairs of a lost data file, and add a timeout for each region without an intact copy.

**Remains.** While a damaged block has no intact copy, its region is not compared on the members that have the damage.

**Tests.** `hold_region_of_member_with_detectable_damage`, `hold_damaged_region_after_late_repair` and `retire_no_member_with_divergence_in_damaged_region`.
