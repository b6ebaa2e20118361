# Restored controllers that lacked a volume reported `Safe`

**Found by** a model tester. Three of seven servers had a volume that the restored controllers did not know, and refused them. `status` said `healthy` and `Safe`,
and only its advice named the refusal.

**Cause.** Refusals changed the cluster's health only if they came from most servers.

**Fix.** The cluster is `unavailable`, and its safety `UNKNOWN`, while any connected server has a newer state of this cluster. A server of another cluster does not count.

**Cost.** One such server changes the status although all known volumes serve I/O.

**Test.** `report_no_safety_while_a_server_has_a_newer_state`.
