# An unsaved write blocked the repair of a sole member's table page

**Found by** the simulator, seed 70005019 of commit de742801: a snapshot read failed with EIO, although a former member held every saved write intact.

**Cause.** A table page of the primary was damaged just before it became the only member. It then committed its pending writes alone, as a sole member does.
A peer that is behind could replace lost stamps only if the region had no version after the peer's watermark. Those writes were such versions, although
they were intact in the deltas. No catch-up could end either, because each needs the region's stamps.

**Fix.** The directory stores each page's highest stamp. If that is at most the peer's watermark, the peer has every live version of the page, and the deltas
have all later ones. The store checks this at the moment of the merge.

**Remains.** If the lost page itself held later writes, no replica can tell which blocks they changed. That needs a forced recovery, as the guarantees say,
and the simulator still reports a snapshot read that fails meanwhile.

**Test.** `repair_lost_stamps_of_sole_member_after_unsaved_write`. Its second learner lacks a write of the page, which catches the mutation `RestorePageFromOlderPeer`.
