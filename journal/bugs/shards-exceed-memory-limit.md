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

**Partial fix.** A server refuses a `shard_count` above one per 64 MiB of the limit. Returning freed memory at once does not suffice.

**Still open.** Four shards exceed the minimum limit, for which the default is one. Shards that keep running after a decrease of
`shard_count` are not counted.

**Tests.** `refuse_a_shard_count_that_exceeds_the_memory_limit`, and the expected failure `keep_four_busy_shards_within_the_minimum_memory_limit`.
