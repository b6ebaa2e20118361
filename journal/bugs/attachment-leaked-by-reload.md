# A reload leaked an attachment

**Found by** a model tester.

**Symptom.** A client timed out while the controllers had no quorum, and the gateway was reloaded. The controllers later granted the attachment, and nothing ended it.

**Cause.** The saved state omitted the unanswered attach requests.

**Fix.** The successor repeats them without a client, and so detaches what is granted. The fix has no cost.

**Test.** `detach_attachment_that_was_unanswered_at_reload`.
