# A controller recovery ended every open snapshot reader

**Found by** a model tester. A reader got EIO for good, although its grant was added again two seconds later.

**Cause.** A recovery restores no grant, so the reader's next listing was empty, which means that the volume is gone.

**Fix.** The leader sends no listing to a gateway without a grant until `recovery finish`, and none for a volume that is not reconstructed yet. The
gateway repeats its request.

**Cost.** During a recovery, a snapshot connection without a grant waits instead of being refused at once.

**Test.** `send_no_empty_listing_to_reader_whose_grant_is_lost`.
