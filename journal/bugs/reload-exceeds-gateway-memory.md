# Each reload beside stopped readers added memory

**Found by** a model tester.

**Symptom.** With six stopped `nbdcopy` and a `memory_limit` of 256 MiB, three reloads raised the gateway's peak to 317, about 700 and about 1,000 MiB.

**Cause.** The successor restored unsent replies without a reservation, and so admitted a full pool of requests again. The predecessor also made two copies
of all those replies at once.

**Fix.** Restored replies reserve memory, as far as the pool has any. The predecessor copies one connection's replies at a time, and writes them directly
to the state file, whose format is unchanged. The same case now peaks at 171, 178 and 178 MiB of resident memory.

A first version omitted the readers' reserve, so each reload admitted one more read of 32 MiB.

**Cost.** The state file is in memory and is not part of those figures. The successor holds the replies twice while it decodes them.

**Test.** `reserve_memory_for_restored_replies` and `charge_existing_data_beyond_the_tiers_to_the_reader_reserve`.

**Replaced.** [Eviction](../stopped-clients.md) has since replaced this fix and its unit tests, and removed its limits.
