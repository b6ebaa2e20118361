# A killed guest's write changed a block that its successor had read

**Found by** a model tester.

**Symptom.** QEMU was killed with unanswered writes, under a rate limit or during a partition. Its successor read one block twice without writing, and got two values.

**Cause.** A released client's requests continue, and the gateway ordered only writes behind them.

**Fix.** While a released client has an unfinished write or trim, reads and block status queries wait for the overlapping ones.
**Rejected.** Delaying the successor's handshake would block connections to an unavailable volume. **Cost.** None without such a request.

**Test.** `delay_overlapping_read_until_writes_of_released_client_complete`.
