# A controller recovery failed a plain-name guest whose volume had a replaced, unused token

**Found by** a model tester, on real processes. A second `volume attach` reached only the gateway and timed out. After a controller recovery without a directory, the guest got EIO.

**Cause.** The [confirmation of restored tokens](isolated-primary-restored-ended-token.md) gave up the whole attachment when the restored token was older than the known one, even if neither had been used.

**Fix.** In that case the gateway keeps the attachment, refuses the restored token, and never confirms it. So that token ends with the attachment. A reload passes this on.

**Rejected.** Confirming the older token, because the gateway cannot know whether its replacement was acknowledged.

**Cost.** One optional field in the state of a reload. Release 0.3.0 cannot receive it, because only cluster version 7 has unconfirmed tokens.

**Test.** `keep_plain_writer_after_restore_of_replaced_unused_token`.
