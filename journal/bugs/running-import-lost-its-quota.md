# A running import lost the room for its snapshot

**Found by** a model tester. A snapshot of another volume took the last free slot, and the import failed after its whole transfer.

**Cause.** The quota was checked at the start, but the tenant's usage did not include the import.

**Fix.** From cluster version 7, the start reserves one snapshot until the volume is complete. The import's own snapshot, or the hidden one of a rollback, uses that room.

**Cost.** An interrupted import keeps the room. An import that creates its volume reserves none.

**Test.** `keep_room_for_the_snapshot_of_a_running_import`.
