# A guest reconnected to an accepted volume

**Found by** a model tester. After `recovery admit` and then `recovery accept`, QEMU reconnected and read data older than its own write.

**Cause.** The admission also covered volumes that were accepted later, and the manual gave that order.

**Fix.** An acceptance fences all admitted gateways from the volume. The manual now accepts first, and stops those guests before the admission.

**Cost.** Such a volume needs `volume attach`. The command is new in the Raft log, so it needs a majority of upgraded controllers.

**Failed attempt.** The rule first depended on the build that had started the recovery. A model tester showed the bug again after an upgrade
(`fence_admitted_gateway_in_recovery_of_earlier_build`).

**Tests.** `fence_admitted_gateway_from_volume_that_is_accepted_later` and `refuse_guest_of_volume_that_is_accepted_after_admission`.
