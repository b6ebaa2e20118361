# Snapshot reads of a healthy volume hung without the controllers

**Found by** a model tester, as a regression that was never released.

**Symptom.** A server joined the volume after a snapshot was opened, and became the primary. Once the controllers had failed, reads got no reply.

**Cause.** A reader requests each [confirmation](partitioned-gateway-reads-deleted-snapshot.md) from the members in its listing, which it did not refresh while reads succeeded.

**Fix.** The controller sends each change of the members to the volume's readers, which then request a listing.

**Cost.** For each such change, one message per reading gateway and one listing per open reader.

**Limit.** If the controllers fail before that listing arrives, and the new member is the primary, reads still wait for them.

**Tests.** `send_member_changes_to_snapshot_readers` and `refresh_listing_after_member_change_without_delaying_reads`.
