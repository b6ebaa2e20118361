# Reads of a held region blocked the other regions

**Found by** a model tester. With two pending 1 MiB reads of a held region, a write and a read elsewhere took 29 s.

**Cause.** The primary retries such a read for 30 s, and the gateway's window is 2 MiB for a volume without throughput.

**Fix.** A read that is unanswered for 1 s leaves the window. That covers blocks without an intact copy too. Failing held reads at once was rejected, because a hold can end by itself.

**Limit.** They still count toward the stream's 32 MiB, which bounds the primary's memory. On a disk that takes over 1 s per read, the window grows toward that bound.
Raising that bound would not help the guest: the gateway also stops reading its connection at 32 MiB, and its write is behind the reads in the socket. `send_write_beside_many_reads_of_unreadable_block` is an expected failure.

**Test.** `send_write_while_reads_of_held_region_fill_the_window`.
