# The simulator omitted the WAL from the dependencies of an overwritten block

**Found by** seed 420016723 at commit 5a059146: a learner was promoted with an unreadable block, "but no fault has hit" it since its proof.

**How it showed.** The proof had read the block. Afterwards, the disk misdirected ten WAL writes, one of which held the guest's next write of that block. A checkpoint then overwrote the block in place.
The audit opened the disk before that checkpoint had ended, and found the new data under the old checksum, without the record that would explain it.

**Cause,** from the trace. The checker was wrong: it accepts damage that follows the proof, but listed only a block's data, table page and index frame as its dependencies. The running replica has the right block,
and a checksum detects the state that a crash would leave.

**Fix.** The block is also accepted if the disk has reported a record for that very block as flushed, the audit does not recover that record, and a fault has hit the WAL since the block's proof.
Accepting any WAL damage was rejected, because it would excuse every block.

**Test.** At 5d5b333d, the seed fails without this rule and passes with it. It is not part of the test suite, because later changes alter its trace.
