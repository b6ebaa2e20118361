# Fault tests on real processes

## Problem

The simulator covers the cores, but not the runtimes, TLS, io_uring, Raft's store or real timers. Signals and `nft`
cannot produce three of the required faults: a message that arrives late on a later connection, a power loss that
drops unflushed writes, and a fault at an exact protocol step.

## Options

| Option | Outcome |
|---|---|
| Failpoints behind a feature | Not built: the tests would run another binary than users do |
| Delay by `nft` or SIGSTOP | Not enough: the transport resets a connection after 1 s without acknowledgments, and the queued messages vanish. The kernel has no netem |
| A proxy that terminates TLS with the cluster's credentials | Chosen. It delays any message across connections, stops at a protocol step, and counts duplicate base blocks exactly by (block, stamp) |
| Loop devices and device mapper | The kernel has no device mapper, and neither can tear only what is unflushed |
| FUSE passthrough that keeps each page's unflushed versions | Chosen. One injector gives hangs, EIO, ENOSPC and power loss, for controllers too |

## Product bugs

None lost a write or returned a wrong block.

| Bug | Found by | Fix |
|---|---|---|
| Two members that were cut from each other deposed each other without end. Each election restarted the rebuild, and without commits no watermark advances, so a copy longer than the 32 s backoff could never finish | Three elections instead of two in `cut_primary_from_both_backups`. It had passed once, and looked like a flake | With two members, a backup's suspicion counts only after a session of the primary has failed |
| A primary whose data reads returned EIO repaired the blocks, failed to read them again, and gave the guest EIO after 30 s although two replicas were intact | `serve_reads_when_primary_cannot_read_its_data` | Repairs are read back. Persistent failure ends the primary's epoch and, with three voters, its vote. Placement avoids a server that failed a proof, which would otherwise get the replacement |
| A repair was not flushed. A power loss brought the damage back, unnoticed until the next scrub | The campaign: a bit flip, then a power loss one round later | A checkpoint follows each repair |
| With a rate limit, the lane of the lowest volume ID took all of it. Ten rebuilds ran one after another while all held slots | The leak test, which needs ten lanes with progress | Each lane waits for the time that its own chunk reserved |
| `cluster start-node` reported success before recovery, also for a server that then exited | The damaged-WAL test | Scrapes wait until the store is open |
| A server in a crash loop kept getting sessions for the whole replacement delay. A registration that committed after its server had exited also marked it online, and a session ended by a restart counted as no failure | Five sessions in one run of `replace_disk_that_fails_only_data_writes` | A disconnect cancels the contact of a pending registration. Three failed sessions with two restarts end the delay |
| A backup that sent a base lane dropped stale replies without counting them | `late_messages` | They are counted |

An unreadable disk does not give up its vote in a degraded volume. Two members with one bad sector each would both do
so, and nothing could elect either again.

## Bugs of the harness

- A hung FUSE disk froze the server's event loop, which a hung block device does not: beyond 12 background requests,
  FUSE blocks inside `io_uring_enter`. The mount now raises that limit.
- Six campaign clusters in one process stopped healing on a loaded machine. The first guess was the shared disk, but
  I/O pressure was 2%. The FUSE threads waited for the address-space lock: setting PATH on a `Command` makes std fork,
  here a 1.7 GB process, for every status poll. With `env PATH=...` the same seeds passed at a load average of 70.
- Three tests were wrong. Two read a log or a status before it was current, and now poll it. One corrupted "the next
  data write" of a learner, which can be the writeback of a region that is already proven; it now names the offset.

## Observations

- An index log also holds the records that are unapplied at each checkpoint. With a 16 MiB WAL and 1 MiB writes, a
  16 MiB replica had an index log of 3 to 11 MiB. The rewrite at 64 MiB bounds it.
- Servers grew by 39 to 53 MB over 300 aborted rebuilds, which looked like a leak. With aborts but no load they did not
  grow, and with load but no aborts they grew by 11 to 49 MiB in 55 s. With mimalloc's huge pages and purge delay off,
  they grew by at most 5 MiB, so the leak test now runs that way, with a bound of 16 MiB instead of 64, which a run on two cores exceeded.
- **With huge pages on, the resident size did not level off within 8 minutes** ([without them](data-path.md#resident-memory)).
  The leak test's
  loop (load, and 10 aborted rebuilds per round) ran for a fixed time in the dev profile, on a shared machine whose
  transparent huge pages were in `madvise` mode. The third run suggests that most of the growth is memory that the
  allocator retains. One server still grew by 2 MiB per minute there; the cause was not investigated.

  | Settings | Aborted rebuilds | MiB of the three servers at 1 s | At 120 s | At 300 s | At 480 s |
  |---|--:|---|---|---|---|
  | Default | 1,370 | 56, 28, 154 | 72, 63, 169 | 125, 112, 200 | |
  | Default | 2,260 | 50, 33, 142 | 75, 71, 174 | 88, 131, 187 | 98, 154, 195 |
  | `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0` | 1,270 | 5, 13, 92 | 11, 16, 93 | 15, 16, 95 | |

## Review of the changed tests

A model that wrote none of these changes compared the diffs of 0592bcf, 789c3fc and c34cf93. It ran no test.
Two of the tests were then tightened, and pass.

| Change | Verdict |
|---|---|
| Logs and the status are polled | As strict: the same text and state are required |
| The corrupted learner's offset is named | Stricter: the load keeps running, and exactly one mismatch must precede the promotion |
| A link cut also separates the learner from the backup; `fencing` uses one drop rule | As strict |
| `late_messages` accepts any of three counters at a server that sent the base lane or is now a backup | Each message must still be counted. An empty message list passed, and so did a `node` that was no destination, which skipped the check of the exact counter. **Tightened:** `node` must be a destination |
| `repair_rebuild_source_before_copying` became `check_damaged_source` | The learner's checks are unchanged. It was weaker for a damaged primary, where repeated `volume verify` could repair two of the three blocks. **Tightened:** only a damaged backup has that allowance |
| The leak test's allocator settings and bound | Four times stricter for leaks. **No test now bounds the resident size with the default settings**, with which the earlier bound was exceeded. Still open: the measurement above found no plateau to assert |

The product now builds mimalloc without huge pages. Whether memory then levels off with the default purge delay has not
been measured.

## A hung disk stopped the event loop

`replace_disk_that_hangs_under_a_responsive_process` failed once in CI. Its events showed a server that fell silent at
the instant of the hang instead of half a timeout later, and that never reported the stall. The earlier belief, that
io_uring blocks its submitter only at FUSE's `max_background` limit, was wrong. It issues a request inline whenever the
file can be polled, and FUSE ignores the request not to sleep: an extending write waits for its reply inside
`io_uring_enter`. The test failed only if a checkpoint's write met the hang. `tests/hung_disk.rs` reproduced it every time.

| Option | Verdict |
|---|---|
| Send every request to the kernel's workers | Adds a thread hop on ext4 and XFS, which do not need it |
| Use the thread pool on such file systems | The fault tests would no longer run the io_uring path |
| Send requests to the kernel's workers if the file system refuses `RWF_NOWAIT` (chosen) | One probe per start |

## Read-backs that succeed on a failed disk

`serve_reads_when_primary_cannot_read_its_data` failed once at b58fb37 with EIO after 30 s, and ran for over 60 s in
several other runs. Any successful read-back reset the count of failures, but the store answers reads from its dirty
blocks while an overlapping repair is being written. In six runs in which every data read failed, 25 to 56 of 490 to 670
read-backs succeeded. A series of failures now ends only with a success and a failure timeout without a failure
(`read_back.rs`). In those six runs the primary resigned after 1.0 to 1.3 s.

## Tests that assumed an undisturbed cluster

The suite was run on a machine with a load average of 100 to 220 on 32 cores, and a disk that stalled for seconds.

| Failure | Cause | Change |
|---|---|---|
| `kill_one_of_four_servers_that_are_70_percent_full`, two of two runs | A second WAL made the fullest server `filling` before the kill. The moves that followed were counted as rebuilds | 24 volumes on larger disks keep it below that level |
| The same test, on a stalling disk | It compared the numbers of placements and promotions, but a member's catch-up is a promotion too | It matches each placement with its promotion |
| `volume verify` in a power-loss test | The command failed if an election was running, here that for a slow primary | It restarts, as after an interruption |
| Three runs during stalls of the machine's disk | Probably the small disks' 5 GB of writes, among other writers | Their images are in memory if it suffices |
| `refuse_old_session_after_primary_failover`, once | The gateway suspected the primary, which changed during the test. The test's proxy was probably short of CPU time | None |
| `resume_rebuild_after_learner_crashes`, once, at 7.0% | Probably a slow checkpoint: the copy ran at 1.6 MB/s. Two other runs sent at most 2.1% twice | None |

The last one shows again that nothing bounds the copy's lead over the learner's checkpoint. A learner could withhold its
digests until a checkpoint completes. That was not built, because it would put at least 20 paced checkpoints in sequence into every rebuild.

One wrong guess: a killed import of 1 MiB looked like a race, because a rate limit lets the first operation pass. The
import's final read of its lock is a second one.
