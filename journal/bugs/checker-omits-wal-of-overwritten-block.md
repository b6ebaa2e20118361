# The simulator omits the WAL from the dependencies of an overwritten block (open)

**Found by** seed 420016723 at commit 5a059146: a learner was promoted with an unreadable block, "but no fault has hit" it since its proof.

**How it showed.** The proof had read the block. Afterwards, the disk misdirected ten WAL writes, one of which held the guest's next write of that block. A checkpoint then overwrote the block in place.
The audit opened the disk before that checkpoint had ended, and found the new data under the old checksum, without the record that would explain it.

**Cause,** from the trace. The checker is wrong: it accepts damage that follows the proof, but lists only a block's data, table page and index frame as its dependencies. The running replica has the right block,
and a checksum detects the state that a crash would leave.

**Not fixed.** The checker would have to tell which WAL writes hold a block's later records. Accepting any WAL damage instead would weaken it. The seed is not part of the test suite.
