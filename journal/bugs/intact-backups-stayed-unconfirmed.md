# Two intact backups stayed unconfirmed beside a server without replicas (no bug)

**Found by** a model tester. A controller recovery without a directory left out one of four servers, and a volume with two intact replicas was `unconfirmed` in 3 of 8 runs.

**Cause.** The fourth server had no replica, and in those runs the omitted server presumably had the primary. On real processes, with that choice fixed:

| Omitted replica | Fourth server | Unconfirmed |
|---|---|---|
| Primary | No replica | 3 of 3 |
| Backup | No replica | 0 of 3 |
| Primary | A replica of another volume | 0 of 3 |

**Why it stays.** The absent primary may have replaced both backups by a learner on the fourth server, which has then started without its disk. All inventories are the same in that case, and both holders of the latest writes are absent.
That the server has the cluster's ID proves nothing, because it may have joined the lost controllers with the empty directory. The manual's row for `unconfirmed` now names the case.

**Test.** `wait_beside_server_without_replicas_only_for_absent_primary`.
