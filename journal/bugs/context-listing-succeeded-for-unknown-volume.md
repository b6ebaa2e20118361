# `NBD_OPT_LIST_META_CONTEXT` succeeded for an unknown volume

**Found by** a model tester. The listing returned `base:allocation` for a name that no volume had.

**Cause.** The gateway looked the export up only for the bitmaps of a snapshot.

**Fix.** A listing first describes its export, so it fails like `NBD_OPT_INFO`. A selection is unchanged: the `NBD_OPT_GO` that follows it reports the error.

**Cost.** One lookup for each listing.

**Test.** `negotiation_continues_after_each_refused_option`.
