# A test's export raced with a retained replica

**Found by** CI, once, in `show_and_resolve_divergence`.

**Symptom.** The final `replica export` failed with "the volume has several complete replicas".

**Cause.** A rejected member is retained until its volume has three voters again, and its server deletes it shortly afterwards. The test stopped that server 0.4 s after the last promotion. The refusal is correct.

**Fix.** The harness names each rebuilt replica by the ID in the volume's status. It compares the same images as before. Commit 5c46859 lacks that option, so the harness can no longer export its rebuilt replicas.
