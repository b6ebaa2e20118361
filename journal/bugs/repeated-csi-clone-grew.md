# A CSI clone grew when it was requested again with a greater size

A model tester expected `AlreadyExists`, as the specification requires.

**Cause.** A clone is created and then resized, and the driver could not tell a finished one from one whose call had been interrupted.

**Fix.** Every call ends with a resize, also to the same size, so a clone is unfinished exactly while its `update_id` is 0. Comparing its size with its source's was rejected, because most clones have that size.
An idempotency token derived from the size was rejected, because it would refuse a later clone of the same name.

**Cost.** One more commit per clone. If an operator changes an unfinished clone, its retry is refused until it is deleted.

**Test.** `refuse_greater_size_only_for_finished_clone`.
