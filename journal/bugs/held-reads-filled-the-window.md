# Reads of a held region blocked the other regions

**Found by** a model tester. With two pending 1 MiB reads of a held region, a write and a read elsewhere took 29 s.

**Cause.** The primary retries such a read for 30 s, and the gateway's window is 2 MiB for a volume without throughput.

**Fix.** A read that is unanswered for 1 s leaves the window. That covers blocks without an intact copy too. Failing held reads at once was rejected, because a hold can end by itself.

**Limit.** They still count toward the stream's 32 MiB, which bounds the primary's memory. On a disk that takes over 1 s per read, the window grows toward that bound.
Raising that bound would not help the guest: the gateway also stops reading its connection beyond 32 MiB, and its write is behind the reads in the socket.

**Second fix.** A model tester's 32 reads of one unreadable block also delayed another connection, because only 2 MiB of them left the queue each second. A queued read that overlaps a blocked one now goes behind the other requests,
counts as blocked once it is sent, and leaves a sixteenth of the stream free. It costs a scan of the queue at each tick while a read is blocked, and the other requests can wait for one tick, 200 ms.

**Regression.** A model tester showed that each tick moved those reads behind the newer requests again. On a volume with a backlog, a read of an intact block beside one blocked read took 30 s instead of 0.9 s.
They now keep their position unless they would fill half of the stream (`keep_position_of_read_beside_few_blocked_reads`).

**Failed attempt.** Exempting the blocked reads from the stream's bound did not pass the test: the write still waited for its turn in the queue.

**Open.** The limit of the connection remains, and so do reads that overlap no blocked one. Lifting it needs reads that give up their reservation before their data exists.
[A queue for reads](../memory-shares.md) has since lifted it for writes.

**Tests.** `send_write_while_reads_of_held_region_fill_the_window` and `send_write_beside_many_reads_of_unreadable_block`.
