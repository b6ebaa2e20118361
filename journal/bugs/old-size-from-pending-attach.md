# A connection got the old size from another client's attach

**Found by** a model tester.

**Symptom.** A connection that started after `volume resize` had returned got the old size.

**Cause.** It joined a pending attach, whose answer preceded the resize and was delayed. The gateway confirmed the size only of a volume that was already attached.

**Fix.** Such a client confirms the size after the attach.

**Cost.** One round trip to the primary for each further client of a pending attach.

**Test.** `confirm_size_for_client_that_joins_pending_attach`.
