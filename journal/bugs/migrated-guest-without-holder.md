# A migrated guest that had only read did not hold its volume

**Found by** four model testers, independently.

**Symptom.** After a live migration the source closed the disk, and the guest did not write. `volume show` printed `Attached: no`. A third gateway,
an import or an export could then attach, a forced attach did not fence the guest, and the next handoff was refused. An export through the
destination of a pending handoff locked nobody out, and returned a torn image.

**Cause.** The guest's gateway stayed a standby until its first write, and most checks read only `config.attachment`.

**Fix.** A standby now exists only beside its source's attachment. `publish_volume`, through which every change passes, promotes a standby that is
alone, and ends an unused handoff whose source holds nothing. `config.attachment` is therefore the holder for every check. A gateway refuses a
`VOLUME+TOKEN` lock on a standby, and a forced reservation for the source fences the standby too.
Since the controller now promotes without a request, a gateway's pending detach and a repeated attach request both
follow the new generation. Log entries of format 2 are replayed under the old rules, because a promotion allocates an ID.

**Rejected.** Counting the standby in each check leaves the source's gateway free to attach a new client under the guest, and needs another
command to complete a handoff.

**Cost.** A source whose last client disconnects during a handoff cannot attach again while the destination is connected, and loses its reservation.
`hand_off_after_cancelled_attempt_and_failover` relied on that, and now keeps a connection open. The history recorder's readers wait for its first
writer.

**Tests.** `admin::handoffs` of the controller's core tests, `detach_attachment_that_replaced_standby_during_its_detach`, and
`protect_migrated_guest_that_has_only_read` on real processes.
