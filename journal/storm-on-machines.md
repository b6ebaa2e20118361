# A storm on separate machines

## The question

With version 0.3.1 and default settings, a lost host's replicas were rebuilt at 1 to 4 MB/s each on 47 machines, on paths that carry 150.
One machine cannot show whether the correction of the path window ends that, because it has neither those round trips nor 35 survivors.
How long does the loss of at least 50 replicas of 1 GiB take now, what do guests suffer, and what do the machines wait for?

The smallest cluster that answers it is the earlier one: with fewer than eight hosts of five servers, a target receives more than two replicas, and the tail hides behind that queue.

## The tool

| Option | Result |
|---|---|
| `tervol-harness storm` | Deleted. It had one gateway, no counters of the servers, and statistics of its own |
| A coordinator that starts and queries the nodes | Not built. It needs a remote shell or an agent |
| A common start time, as in `tervol-harness scale-out` | The fill takes an unknown time, so the schedule either wastes minutes or fails |
| Independent commands that leave files | Chosen. Each load learns of the fault from `status`, and the report cuts the phases afterwards with the rig's code |

The limit omits CPU time. On the rig that limit is the CPU time that the rebuild took, which rewards waste: `storm-cpu` always has a time ratio of 1.02.
