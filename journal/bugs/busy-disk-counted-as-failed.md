# A busy disk counted as stalled or slow

**Found by** `overload::count_no_overloaded_disk_as_failed`, which failed in CI. On a loaded machine it failed in 5 of 40 runs,
each time with an election that replaced a healthy primary. There were two causes.

## A shard saw only its own completions

A stall is half a second without a completed write. Each shard measured that for its own queue, but all shards use one disk. At the
start of an overload, one shard's requests waited behind the other's. A trace showed 540 ms without a completion in one shard, 7 ms
after a completion in the other.

The shards now publish the times of their last completions, and any of them counts as progress.
**Cost:** a request that hangs in one shard while another shard writes is noticed after 8.5 s instead of 0.5 s, as it already was
within one shard. **Test:** `count_no_stall_behind_the_writes_of_another_queue`.

## Saturated peers were taken as proof of spare capacity

While guests are throttled, a disk was called slow if a peer stored as much at a much lower delay. Equal disks that are all saturated
store equal amounts, and the whole queue forms at one of them: about 1,000 ms against 50 to 150 ms.

The comparison is now void while the peers have queues of their own: a median delay above 25 ms and at least twice their lowest.
**Cost:** a disk that is really slow stays undetected while its peers are overloaded too.
**Test:** `suspect_a_throttling_disk_only_while_its_peers_have_no_queue`.

## Wrong guesses

- The test's FUSE disk blocks in the real file system. No operation in it took 150 ms in the failing runs.
- A larger factor would separate the cases. Equal disks differed by up to 20 times.
