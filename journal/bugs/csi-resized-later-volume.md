# The CSI driver could grow a later volume of the same name

**Found by** a model tester, from reading.

**Cause.** The driver computes a size from a status that it has read, in an unpublish, a publish, a creation and an expansion. The client then resolved the name again, so a volume that had replaced the first one got that size.

**Fix.** Those resizes name the ID from the status.

**Test.** `resize_no_later_volume_of_the_same_name`, for the client's request. No test replaces the volume inside a call of the driver.
