# Snapshot reads of a healthy volume hung without the controllers

**Found by** a model tester, as a regression that was never released.

**Symptom.** A server joined the volume after a snapshot was opened, and became the primary. Once the controllers had failed, reads got no reply.

**Cause.** A reader requests each [confirmation](partitioned-gateway-reads-deleted-snapshot.md) from the members in its listing, which it did not refresh while reads succeeded.

**Fix.** The controller sends each change of the members to the volume's readers, which then request a listing.

**Cost.** For each such change, one message per reading gateway and one listing per open reader.

**Second fix.** Reads still waited if the controllers failed before that listing arrived. The reader now keeps the members of the newest pushed config, and requests its confirmations from them.
Copying them into the listing was rejected, because a delayed listing would undo that.

**Limit.** A gateway that has also missed the push waits for the controllers. A backup could answer with its config, but it gets every confirmation request, so that would add a config to each read.

**Tests.** `send_member_changes_to_snapshot_readers`, `confirm_read_with_member_that_has_joined_since_the_last_listing` and `refresh_listing_after_member_change_without_delaying_reads`.
