# Snapshot reads of a healthy volume hung without the controllers

**Found by** a model tester, as a regression that was never released.

**Symptom.** A server joined the volume after a snapshot was opened, and became the primary. Once the controllers had failed, reads got no reply.

**Cause.** A reader requests each [confirmation](partitioned-gateway-reads-deleted-snapshot.md) from the members in its listing, which it did not refresh while reads succeeded.

**Fix.** The controller sends each change of the members to the volume's readers, which then request a listing.

**Cost.** For each such change, one message per reading gateway and one listing per open reader.

**Second fix.** Reads still waited if the controllers failed before that listing arrived. The reader now keeps the members of the newest pushed config, and requests its confirmations from them.
Copying them into the listing was rejected, because a delayed listing would undo that.

**Third fix.** A gateway that had also missed the push waited for the controllers. A repeated confirmation now states the revision that the reader knows, in the offset of its unused operation, and a backup with a newer config
answers with that. First requests state none, so a read that the primary confirms in time costs nothing more. Release 0.3.0 ignores both the offset and the answer. Reads also go to the members that were learned this way.
A first version answered on the foreground lane, on which a reader has no connection. If every known member has left the volume, only the controllers can name the new ones.

**Tests.** `send_member_changes_to_snapshot_readers`, `read_snapshot_without_controllers_after_missed_change_of_members`, `confirm_read_with_member_that_has_joined_since_the_last_listing` and `refresh_listing_after_member_change_without_delaying_reads`.
