# A superseded process became writable through a forked worker

**Found by** a model tester. The process was read-only, as promised. Its new worker was writable, and while that was connected, the process overwrote its successor's block.

**Cause.** The worker's history lacked its parent's lost connections, and its admission recorded the parent too. A client was exempt from the check if either process was recorded,
so a superseded worker could also return through its parent.

**Fix.** A writer's record names its parent too, and lasts until both have exited. The history of a process has the lost writable connections of its parent and all workers of that.
When one of them becomes the writer, the records of the others get its stamp. A worker also inherits its parent's restriction from an upgrade.

**First attempt.** Only the parent's own connections joined a worker's history. A second model tester showed that a worker's loss still did not restrict its parent, its siblings or its own workers.
It was also a regression: the first worker counted as its parent's successor, so every later one was read-only.

**Second attempt.** It compared only the processes' parents. A third model tester let a launcher exit after its worker had connected, so that worker's own workers had another parent, and were writable.
Two processes now share their history if they have any of their two IDs in common.

**Third attempt.** A record named a worker and its first ancestor, but no process between them. The same tester let that ancestor exit after the connection, and the daemon between them stayed writable.
A record now names every forked ancestor, lasts until all have exited, and applies to each process that has one of them in its own chain. The controllers still record only two IDs: a daemon that they lack is read-only beside them.

**Cost.** One superseded worker makes its parent and all workers read-only, even if they resend nothing. A process with over 256 forked ancestors cannot connect.

**Tests.** `share_lost_connection_between_parent_and_workers` and `restrict_daemon_of_superseded_worker_after_its_launcher_has_exited`.
