# A sequential writer took twice `memory_limit`

**Found by** a model tester, with writes of 1 MiB that start one block before a region boundary, each followed by a rewrite of its last block.

**Symptom.** Each server used 1.9 GiB, with a limit of 1 GiB.

**Cause.** The first block went through the WAL, and the rest to a chunk. That dirty block was a slice of the payload and kept all of it in memory, while the
WAL, which bounds the dirty blocks, counted 4 KiB.

**Fix.** The inline pieces of a redirected write are copied, which is the only cost. The same run then used at most 118 MiB.

**Test.** `release_the_payload_of_a_redirected_write_with_an_inline_block` in `tervol-storage`.
