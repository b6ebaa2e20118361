# Removing deferred backups and the early wake-up

Each served one benchmark figure. Deferred backups cost redundancy: under overload the third copy lagged by up to 100 ms, and a
dead partner stalled requests for as long. The early wake-up cost two estimators, a system call per read and a second reply format.

Commits 3745c83 (with both) and f02bbfe (without) ran alternately on one shared 8-core virtual machine, in the dev profile.

## Deferred backups (removed in 3739f30)

Sixteen servers and six gateways on loopback and tmpfs, 192 volumes at depth 3, 4 KiB, 30% reads. The cores were the limit.

| | With | Without |
|---|---|---|
| TCP segments per request | 2.14, 2.31, 2.11 | 2.66, 2.66, 2.61 |
| Requests/s | 33,800, 11,800, 26,600 | 25,500, 27,700, 30,900 |

The removal costs 21% more packets. The machine was too noisy to show what that does to throughput. Where packets are the limit,
on 24 one-core machines, [the earlier runs](fleet-scale.md#throughput-on-separate-machines) had 11% and 20% fewer requests without
deferral; they were not repeated. A first attempt with one gateway showed no difference in packets, presumably because that gateway
was the limit and no server counted as overloaded.

## The early wake-up (removed in f02bbfe)

4 KiB reads at depth 1 with structured replies, on a real disk, with polling.

| | With | Without |
|---|---|---|
| Median, µs | 2,563 (the first run on a new machine), 153, 147, 144 | 210, 223, 179, 144 |

The removal costs 0 to 70 µs per lone read, in line with the 20 to 40 µs [measured before](read-path.md#latency-at-depth-1).
