# A restore whose host had failed named no way to resume it

**Found by** a model tester.

**How it showed.** The repetition on another host failed with "attached to another gateway", and only advised to repeat it.

**Cause.** The failed gateway keeps its attachment, as for any guest. `volume detach --force` ends that, but neither the error nor the manual said so.

**Fix.** Both name that command. A repetition does not force the attachment itself, because it cannot tell a failed restore from a running one.

**Test.** None: only text has changed.
