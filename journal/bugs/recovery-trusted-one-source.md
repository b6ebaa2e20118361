# A controller recovery swapped names and fenced a running guest

A model tester found these on an unreleased build.

- A volume took its name from the replica with the highest position. A rename writes no record, so a server that had missed a deletion and a restoration
  could win, and the name then led to the other volume's data. The name is now that of most replicas of the last epoch, and a surviving directory
  breaks a tie. A rename that most of them have missed is still lost.
- A surviving directory with a config that no server had received made the recovery drop the attachment. It now stays if both configs have it.
- A deleted volume lost the grants that its restoration returns. They now come from the surviving directory.

**Cost.** None is known; nothing was measured.

**Tests.** `take_name_of_most_replicas`, `keep_grants_of_recovered_deletion` and
`keep_holder_if_unpublished_change_keeps_it` in the controller's `core` tests.
