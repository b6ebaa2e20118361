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

## With the floor of the path window

The first build with that floor and with pacing under a quota ran alternately with 5d5b333d, three times. The latter was cut short after 15 s, so its rate is the added ingress.

| Case | 5d5b333d: MB/s; p99 ratio | With the floor: MB/s; p99 ratio | Its p99 without a fault; during the rebuild, ms |
|---|---|---|---|
| `storm-zones` | 33, 35, 36; 1.09, 1.07, 1.13 | 167, 169, 185; 1.88, 2.14, 2.29 | 6.0 to 6.9; 11.4, 13.2, 15.8 |
| `single-far` | 24, 24, 24; 1.01, 1.02, 0.99 | 347, 356, 331; 1.02, 1.17, 1.03 | 20.7; 21.1, 24.3, 21.2 |
| `storm-cpu-quota`, on different machines | 542, 400, 376; 41, 47, 39 | 287, 261, 282; 25, 16, 20 | 1.5 to 1.8; 39.5, 29.7, 30.6 |

- `storm-zones` is five times as fast, but takes 2.1 to 2.5 times its limit and doubles the p99.
- The throttled share of the periods fell to 6 to 9%, which still determines a p99.
- The delay's thread is not free. The busiest packet core is 49 to 65% busy without a fault, against at most 23% without a delay, and about 80% in a rebuild. How much of the p99 of `storm-zones` that causes was not measured.

## The last runs on the earlier rig

The targets are those of that time.

These are all runs of commit 7eea42ae. **No case has more than one valid run, so a result near its target decides nothing.** Misses are bold.
No run had a wrong block or a differing replica, or retained more than 1 MiB of log for a rebuild.

Storms ran with `--window 10s --volume-size 64MiB`, but `storm-thin` and `storm-heavy` kept their own sizes.
`single-loaded` ran with `--window 20s`, `single-idle` with `--window 3s`, and the convergence cases with `--window 5s --volume-size 512MiB`.

| Case | p99 without a fault, twice, ms | Degraded, ms | Rebuild, ms | p99 ratio | Target | Time, s | Time ratio or rate | Target |
|---|---|---|---|---|---|---|---|---|
| `storm-default` | 2.88, 2.79 | 2.75 | 5.66 | 1.99 | 2.5 | 10.6 | 1.31 | 1.5 |
| `storm-uplink` | 1.88, 1.85 | 2.55 | 2.56 | 1.37 | 1.5 | 18.2 | **1.44** | 1.35 |
| `storm-disk` | 1.63, 1.72 | 2.21 | 2.43 | 1.45 | 1.5 | 8.2 | 1.16 | 1.5 |
| `storm-cpu` | 1.73, 1.66 | 1.87 | 3.44 | **2.04** | 1.5 | 10.0 | 1.04 | 1.5 |
| `storm-thin` | 2.84, 2.82 | 2.74 | 5.51 | **1.95** | 1.5 | 15.5 | 1.39 | 1.5 |
| `storm-snapshots` | 3.54, 3.33 | 3.98 | 5.43 | **1.59** | 1.5 | 15.3 | 1.40 | 1.5 |
| `storm-burst` | 2.73, 2.64 | 2.71 | 4.48 | **1.67** | 1.5 | 11.9 | 1.31 | 1.5 |
| `single-loaded` | 1.25, 1.23 | 3.00 | 2.67 | **2.14** | 1.5 | 6.5 | 662 MB/s | 500 MB/s |

In `single-loaded`, the p99 is already higher on two replicas without a rebuild than during it. In `storm-burst`, one request waited 1.5 s; that figure includes the time of the burst.

The rig marked the following runs invalid, for CPU steal above 2% or for fault-free phases that differ by more than 1.15 times. Their p99 ratios prove nothing.
The convergence cases and `single-idle` have no p99 target.

| Case | Steal | p99 without a fault, twice, ms | Degraded, ms | Rebuild, ms | Time, s | Time ratio or rate | Target |
|---|---|---|---|---|---|---|---|
| `convergence` | 0.2% | 3.87, 1.16 | 2.81 | 2.60 | 50.1 | 1.10 | 1.1 |
| `convergence-contended` | 0.0% | 12.3, 9.03 | 9.93 | 11.9 | 56.1 | 1.23 | 1.25 |
| `single-idle` | 5.1% | | | | 4.7 | 1.08, 924 MB/s | 1.18 |
| `single-loaded` | 3.3% | 9.65, 2.31 | 5.98 | 32.1 | 7.3 | 586 MB/s | 500 MB/s |
| `storm-default` | 2.2% | 3.21, 3.59 | 10.8 | 48.3 | 11.5 | 1.29 | 1.5 |
| `storm-heavy` | 9.1% | 69.5, 101 | 46.0 | 77.6 | Unfinished at `--rebuild-timeout 90s` | Above 1.54 | 2 |

**`single-idle` misses its CPU target:** the busiest server took 2.16 CPU seconds per GB, against 0.7.
