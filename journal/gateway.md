# Gateway

The gateway must hide failovers from the guest, keep overlapping writes in order, and cost little per request.
Only the section on speed compares options by measurement; the other choices come from reasoning and scenario tests.

## Ordering overlapping writes

A resend after a failover executes a write again. That is harmless only if no overlapping write ran in between, so the
gateway never has two in flight.

| Option | Why not |
|---|---|
| Scan the unfinished writes for each new one | O(n) per request, and n is largest during a failover |
| Lock per block | A 1 GiB trim takes 262,144 locks, and two 512-byte writes to one block would wait for each other |
| Interval map of the writes in flight, and a wait list | Each completion rescans the list, and a large write can starve |

Chosen: an interval map from each byte to the *latest* unfinished write that covers it. A new write waits only for the
owners of the segments that it displaces, which in turn wait for all earlier ones. Reads take no part.

## Failure detection

The first version suspected a primary after one failure timeout of silence on a stream. Three cases break that rule:

- The gateway itself was paused. An overdue timer now moves the last-heard time forward by the delay, and the first
  reset after the pause is not reported. If the primary is really dead, the refused reconnection is.
- Volumes share a connection. One volume's 32 MiB take 1.3 s on a 25 MB/s link, so an idle neighbor's ping would time
  out. Completions of any volume on that server now extend the timeout, up to 10 times.
- A restarted primary answers `NotPrimary` for as long as the epoch lasts. Refusals therefore do not count as liveness.

The per-stream limit of 32 MiB was not enough either: 17 busy volumes with one primary overflow the transport's 512 MiB
queue, which resets the connection, and the resend overflows it again. The streams to a server now split 256 MiB
equally. A common pool would use the bytes better, but one stalled volume could hold it.

Retries wait an eighth of the outage so far, between 1% and 20% of the failure timeout. A fixed 10 ms would send
hundreds of messages per second per volume for a whole outage.

## Clients that leave

- An attach is repeated even after its client has left, without `is_forced`, and then detached. Otherwise a lost reply
  leaves the volume attached to a gateway that does not know it.
- A client can die under backpressure with writes still in its socket, reconnect, and write the same blocks. Backpressure
  ends only when a reply is sent, and that send fails for a dead client, so those writes are never read.

## Speed

Goal: 100,000 IOPS and 2 GB/s on one thread. IOPS are met. Bandwidth is not: 1.3 to 1.8 GB/s.

Small write payloads are copied out of the 128 KiB input buffer. Slicing would save a 4 KiB copy, but each slow write
could pin a whole buffer. Large payloads are received in place, and read data goes out by `writev` without a copy.

Three alternating runs of each variant with the `null_cluster` example (`docs/development/matrix.md`), on a busy machine:

| Variant | 4 KiB writes, 1000/s | 4 KiB reads, 1000/s | 1 MiB writes, GB/s | 1 MiB reads, GB/s |
|---|---|---|---|---|
| Chosen: 1 MiB send buffer, yield after 512 KiB | 115, 160, 128 | 187, 192, 185 | 1.31, 1.46, 1.76 | 1.79, 1.72, 1.59 |
| Default send buffer | 98, 143, 153 | 120, 245, 240 | 1.34, 1.30, 1.57 | 1.67, 1.45, 1.55 |
| Yield after 4 MiB | 130, 120, 112 | 182, 185, 211 | 1.26, 1.33, 1.50 | 1.71, 1.99, 1.85 |

Neither change exceeds the noise. The larger send buffer won all three 1 MiB read pairs, but lost two of three 4 KiB
read pairs, so it needs a repeat on a quiet machine.

The guess that copies and checksums would dominate was wrong. `perf` on the gateway thread:

| Share of samples | 4 KiB writes | 1 MiB writes | 1 MiB reads |
|---|---|---|---|
| Kernel | 71% | 67% | 54% |
| AES-GCM | 4% | 12% | 17% |
| `memmove` | 5% | 9% | 14% |
| CRC32C | 2% | 6% | 5% |

For 4 KiB writes, receiving from the Unix socket takes 38% and sending on TCP 17%. For 1 MiB writes they take 21% and
38%; on loopback the sender also pays for delivery. Not tried: removing the copies in the transport's framing, and one
thread per group of volumes.
