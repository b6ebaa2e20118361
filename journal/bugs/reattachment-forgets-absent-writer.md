# A probe with another lock token released an absent writer

**Found by** a model tester.

**Symptom.** After a gateway's restart, one read-only client connected on the socket and one over TLS. The volume was detached without a fence, another gateway's client wrote, and the
reconnecting guest overwrote that.

**Cause.** Another lock token needs a new attachment generation. If the gateway learned of it before the answer to its request, it ended the old attachment and dropped its absent writers.

**Fix.** An attachment that ends, also in a shutdown, passes its absent writers to the pending attach of its volume. The new attachment gets them even if the controllers' record lacks them.

**Cost.** If a forced detach and a `volume attach` both complete before the gateway learns of either, and its next client has another lock token, the writer remains and they must be repeated.

**Test.** `keep_absent_writer_if_attachment_ends_before_its_replacement_is_granted`.
