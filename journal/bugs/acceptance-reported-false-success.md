# `recovery accept` reported success for a volume that was accepted before

**Found by** a model tester. `accept --from` a returning replica printed "Accepted" and changed nothing, which invited the discard of the only copy of some writes.

**Cause.** The client took every refusal for that of a retry if the volume existed.

**Fix.** That needs a volume that was `unconfirmed` before the first attempt.

**Cost.** None.

**Test.** `confirm_refused_acceptance_only_of_a_volume_that_was_unconfirmed`.
