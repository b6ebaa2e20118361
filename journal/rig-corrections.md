# Correcting the rig

## The problem

A trace of every write showed that the rig itself caused about a third of the p99 that a rebuild added. Each server has a core for its packets and shapers, which a rebuild
keeps 60% busy or more. The scheduler started the loop disks' kernel workers on those cores, and WAL writes waited for them.
The rig also had only slow links with short, constant round trips. Pacers that passed it collapsed on separate machines.

## Options

| Question | Option | Result |
|---|---|---|
| Where do the workers run? | Per device | Not tried: the loop devices' queues have no entry in sysfs |
| | The machine-wide `workqueue/cpumask` | Chosen. Spare cores where each server can have one, or else the servers' cores |
| Who restores that setting? | A signal handler | Misses SIGKILL |
| | A shell that holds a lock and waits for the end of a pipe | Chosen. After SIGKILL of the rig, the mask was back within 2 s. The lock stops a second run from saving the first one's value |
| Delay | `netem` | Many kernels lack it, including ours |
| | A tap device | Not built: it copies each packet twice, on the core that is already the busiest |
| | The `nfq` crate | Read, not run. It cannot enlarge or poll its socket, so a burst would overflow it |
| | A netfilter queue with its own three messages | Chosen. It moves only packet IDs, and one verdict releases all packets that are due |
| Jitter | A draw per packet | On a busy link that keeps its order, that is a constant delay near the maximum |
| | A draw every 2 ms | Chosen |

Tests pass `--shared-machine`, which changes no machine-wide setting, so they can run beside each other.

## Version 0.3.1 on the corrected rig

**These changes are no gain of the product.** Commit 5d5b333d ran three times per case with `--window 10s`, on an idle AMD EPYC virtual machine with 32 cores.
Every run was valid and verified every block. The latencies are those of the worst group, and its reference is the mean of both A phases.

| Case | p99 without a fault, ms | During the rebuild, ms | p99 ratio | Published for the earlier rig | Speed | Busiest packet core |
|---|---|---|---|---|---|---|
| `storm-fifo` | 2.77, 2.73, 2.60 | 4.15, 3.99, 3.93 | 1.50, 1.46, 1.51 | 1.84, 1.70, 1.64 | Time ratio 1.33, 1.35, 1.32 | 60 to 64% |
| `storm-priority` | 3.00, 2.71, 2.62 | 3.68, 3.74, 3.37 | 1.22, 1.39, 1.29 | 2.14, 2.10, 2.23 | Time ratio 1.09, 1.07, 1.06 | 77 to 83% |
| `storm-cpu` | 1.29, 1.30, 1.24 | 3.07, 2.46, 2.58 | 2.38, 1.93, 2.07 | 2.04 | 80, 78, 82 MB/s per target | 26 to 33% |
| `storm-cpu-quota` | 1.66, 1.71, 1.50 | 67.6, 80.0, 58.7 | 41, 47, 39 | | 108, 80, 75 MB/s per target | 20 to 25% |
| `storm-fast` | 1.61, 1.60, 1.95 | 2.78, 2.96, 2.76 | 1.71, 1.86, 1.45 | | 245, 245, 232 MB/s per target | 58 to 62% |
| `single-loaded` | 0.74, 0.78, 0.82 | 1.55, 1.18, 1.42 | 2.09, 1.52, 1.75 | 2.14 | 817, 694, 772 MB/s | 42 to 46% |

The earlier figures are from other commits, machines and volume sizes. The floor ratio of `single-loaded` is now 1.33, 0.92 and 0.89, where it was 2.4:
two replicas are not slower than three.

Under the quota, the busiest server was throttled in 68 to 97% of the periods, and in none without a fault. One core without a quota has the same capacity, at a twentieth of the p99.

A wrong guess: that `storm-fast` would show the ratios of 2.5 to 5.5 that the traced build had on such links, at 330 MB/s per target.
The release is slower there, and its ratio is lower.
