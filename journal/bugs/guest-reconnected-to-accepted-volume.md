# A guest reconnected to an accepted volume

**Found by** a model tester. After `recovery admit` and then `recovery accept`, QEMU reconnected and read data older than its own write.

**Cause.** The admission also covered volumes that were accepted later, and the manual gave that order.

**Fix.** An acceptance fences all admitted gateways from the volume. The manual now accepts first, and stops those guests before the admission.

**Cost.** Such a volume needs `volume attach`. A recovery that an earlier build has started keeps the old rule.

**Tests.** `fence_admitted_gateway_from_volume_that_is_accepted_later` and `refuse_guest_of_volume_that_is_accepted_after_admission`.
