# A restarted gateway released the attachment that it had just requested

**Found by** a model tester, on real processes with slow controller disks and one lost reply. A guest with a valid token got EIO for good.

**Cause.** The list of leftover attachments overtook the result of the repeated attach, so the gateway took its new attachment for one of the earlier process.

**Fix.** The leader omits an attachment that the reporting process has requested itself.

**Cost.** None.

**Tests.** `list_only_attachments_of_earlier_processes`.
