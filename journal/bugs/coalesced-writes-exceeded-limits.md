# Overlapping writes exceeded the I/O limits

**Found by** a model tester.

**Symptom.** Writes of one block at a queue depth of 32 reached 1,600 IOPS under `--max-iops 100`.

**Cause.** A write that replaced a blocked one was charged only once.

**Fix.** It is also charged for the requests and bytes that it has replaced. The same load then reached 101 IOPS.

**Cost.** None.

**Test.** `charge_coalesced_writes_to_the_limits`.
