# A replaced controller was trusted before it had caught up

A model tester found two cases on release 0.1.0.

- `status` showed `is_caught_up` for an emptied controller, from the last answer of its previous process. A script that replaced the controllers in
  turn emptied the second too soon, and no leader was elected again. A failed poll now clears the flag, and each status request asks the followers.
  That adds one round trip, or half a failure timeout just after a follower has gone silent.
- A copy of a directory from its first start joined the founding again and voted at once, so a confirmed volume was lost. A member that adopts a
  peer's founding now collects the peers' histories first, like any restarted one.

A new directory ID at each start was rejected: two members that restart during the founding could then never join it.

**Cost.** The added round trip of each status request.

**Tests.** In `raft_cluster`: `replace_each_member_once_the_previous_one_is_caught_up`, `wait_for_holder_after_restore_from_first_start`.
