# Many shards exceeded the memory limit

**Found by** a model tester: a server with up to 16 shards and `memory_limit = "256MiB"` had a peak resident size of 817 MiB.

**Cause.** The shards share the budgets of the log and the store, but each has its own transfer buffers, and threads whose heaps
keep freed memory. Only the default `shard_count` depended on the limit.

These are the peaks of the largest of three servers after 8 s of mixed requests of up to 4 MiB on 16 volumes, from one run each on a busy machine.

| Shards | `memory_limit` | Peak in MiB |
|---|---|---|
| 1 | 256 MiB | 203 |
| 4 | 256 MiB | 353 |
| 16 | 256 MiB | 637 |
| 16, with `MIMALLOC_PURGE_DELAY=0` | 256 MiB | 328 |
| 16 | 1 GiB | 677 |

**Fix.** A server refuses a `shard_count` above one per 64 MiB of the limit. That alone left four shards above the minimum limit, because mimalloc keeps
freed memory for a second. With more than one shard per 256 MiB, including those that remain after a decrease of `shard_count`, the server now sets that delay to zero.
In one run each with four shards, a server's peak was 292 MiB by default, at most 190 MiB with a delay of 10 ms, and at most 170 MiB without a delay.

**Cost.** On such a server, each reuse of a large buffer faults its pages in again. The effect on throughput was not measured. The default `shard_count` is unaffected.

**Second cause.** Shards that remained after a decrease of `shard_count` escaped that check. A server now refuses to start unless its limit also has 64 MiB for each
of them that has replicas, which `refuse_a_memory_limit_that_the_shards_with_replicas_exceed` tests.

**Tests.** `refuse_a_shard_count_that_exceeds_the_memory_limit` and `keep_four_busy_shards_within_the_minimum_memory_limit`.
