# An import mixed two versions of its input

**Found by** a model tester.

**Symptom.** `volume import` succeeded although the file was written through a mapping, or by a program that restored its times.

**Cause.** It compared only the size and the modification time, which a block device does not update either.

**Fix.** The import hashes each block that it copies, reads the input a second time, and fails unless both reads agree.

**Rejected.** The change time misses writes to dirty pages of a mapping. A read lease needs the file's owner, and works neither on block devices nor beside an
idle writer.

**Cost.** A second read of the input's data, and two hashes of it.

**Tests.** `detect_a_change_that_keeps_the_modification_time`.
