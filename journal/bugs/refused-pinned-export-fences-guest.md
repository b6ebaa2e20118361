# A refused export fenced the running guest

**Found by** a model tester. On a gateway with `force_attach`, `nbdinfo` of an export with wrong IDs was refused, but the guest on another gateway was fenced.

**Cause.** The gateway learns the IDs from the attachment, so it compared them after it had taken the volume.

**Fix.** An export with IDs never forces an attachment.

**Cost.** It is refused while another gateway holds the volume, even if its IDs are right.

**Test.** `keep_holder_when_pinned_export_is_refused`.
