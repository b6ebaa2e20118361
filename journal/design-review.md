# Design review: defaults, structure and documentation

A model that had written none of the code reread the warnings, caveats and safety options, read the code against the style
rules, and tried the user documentation on a local cluster. It read the CLI, the gateway, the controller's state and admin path and the
server's assignments closely. Replication, storage and transport were being rewritten at the time, and got only a pass over their
module headers, the write and rebuild paths and the `unsafe` blocks.

## Two mistakes that destroyed data

Neither had a caveat in the documentation. Both came from asking what `apply_full_list` deletes when its input is right and the
disk is not the expected one, and both were reproduced on three servers with one volume before the fix.

**Swapped disks.** The three servers were started on each other's directories, as after a change of device names on
identical machines. Each registered as a replaced disk, and deleted the replicas that it found, because none was assigned to its
name. Within three seconds all three copies were gone, and forced recovery had nothing to keep.

| Option | Assessment |
|---|---|
| The server's ID in the manifest | The simulator would cover it, but it changes the disk format, and the error comes only after recovery has written to the disk |
| Keep unassigned replicas for a grace period | Delays the loss, and the votes are gone anyway |
| An empty file `owner.NAME.ROLE` (chosen) | Checked before anything is written. A name cannot be torn, needs no space, and shows in `ls` |

The controllers already refused another member's directory. They get the file too, so that a server refuses theirs.

**One credentials file for two servers.** The deployment guide copies `server.toml` for a second disk, and the copy works without a change of
`credentials`. The two processes then registered in turn as each other's replacement, about 40 events in 4 s. Two replicas were deleted
and the third lost its vote, so the volume needed a forced recovery.

| Option | Assessment |
|---|---|
| Refuse another disk while the server is online | The two processes reset each other's connection, so the first looks lost again and again |
| Always require `server remove` before another disk | Breaks the plain replacement of a disk, and `cluster start-node` on an empty directory |
| Refuse another disk at another address or host until the replacement delay has passed (chosen) | After that delay the replicas are given up anyway. A machine that is replaced under its name and at a new address waits, or needs `server remove` |

The refused process exits, so it disturbs the first one's connection only once per start. A cloned disk image with the same disk ID is
not caught by this check; it is treated as a rollback.

## Other defaults that were changed

| Before | Now |
|---|---|
| `volume delete` deleted the snapshots, which are often the only earlier state | Refused without `--with-snapshots`. The state machine checks it, so a concurrent snapshot cannot be missed. A prompt would not protect scripts or the API |
| Its retry after a lost response could delete a new volume of that name | The request carries the volume's ID |
| The example client configuration called its gateway `local`, so `volume attach --force` fenced the real guest in favor of a gateway that does not exist | The example has the real name, and a reservation or handoff needs that gateway's grant |
| Clients on different machines shared one attachment through a TLS port, and the documented `nbdcopy` copied a running volume | Each client name holds a lock token, as imports do. `force_attach` therefore no longer applies to TLS |
| A reload, which every package upgrade starts, closed the connections over TLS | It is refused while there are any, unless `reload_closes_tls` is set. Passing the TLS state on would put session keys in the saved state, and needs a record layer that can be restored |
| The examples bound the metrics to all addresses, and the port accepted any number of idle connections, each a file descriptor of a storage server | Loopback in the examples; 64 connections, 5 s for a request. They reveal totals and the version, no names |
| The API port had no keepalive, so the connections of peers that lost power accumulated towards its limit (found by the soak) | One accept loop for all TCP ports sets it |
| `cluster down` removed `D/run` recursively, also if it had existed before | It removes its sockets, and the directory only if that is then empty |
| `volume import` took a VMDK, a compressed image or Tervol's own stream for a raw image | Eleven signatures are refused without `--raw` |
| `--size 64G` meant 64 x 10^9 bytes, 7% less than in QEMU, and was accepted because that is a multiple of 4,096 | Refused as ambiguous |
| `cluster up` printed a path in double quotes for the shell, which expands `$` | Quoted by `shlex` |
| New data directories had the umask's mode | 0700 |

## Defaults that were kept

- **Rollback** discards writes without a confirmation: that is its purpose, and it is refused while a client is connected. An automatic
  snapshot before it would change what `snapshot list` shows, and fail at the limit of 250.
- **Forced recovery** already needs the ID of a plan that states the losses, and refuses an outdated one.
- **A failed import** detaches its volume by force and discards its writes, also those of a guest that was forced onto the half-written volume.
- **Two guests on one hypervisor** can open one volume. NBD has no client identity, and excluding by process ID would break fio with several jobs.
- **A missing data directory** is created. The packaged unit's user cannot create it under an unmounted, root-owned mount point.
- **Credentials with a wide file mode** are accepted. Every command writes 0600, and secret stores often mount files as 0644.
- **`volume verify`** succeeds with a warning if only two replicas are in sync.

Variants of the client and server configurations and of a credentials file (59: line endings, byte order marks, spacing, missing values)
gave no misreading. Those that are not TOML are refused with a parse error.

## Structure

| Finding | Change |
|---|---|
| `gateway.rs` and `attachment.rs` (519 and 471 lines) had several jobs each | Requests to the controller, its commands, failure detection, takeover, flow control and restart state are modules |
| `leader/admin.rs`, `state/mod.rs`, the NBD client, `admin/image.rs` and the Raft tests likewise | Split |
| Four `VolumeConfig` literals, four TCP accept loops, two sets of NBD constants, the simulator's copy of `MessageKind`, the API's copy of the rebuild counters, two types for a stored replica | Each stands once. The NBD tests keep their own constants, so a wrong value still fails |
| The Prometheus text format was written by hand | The `prometheus` crate encodes it. That is about 40 lines longer, because its types have only setters, but escaping is no longer ours. `prometheus-client` was declared and unused |
| `snapshot import` carried a `(base, Result<lock>)` pair | One branch for each kind of stream |
| The fuzz target `wire_format` had not compiled since the frame encoder changed, because `scripts/test` does not build `fuzz/` | Repaired. It is still outside `scripts/test`, where it would build all dependencies a second time |
| Metaphors and bare verbs as names (`victim`, `aim`, `settle`, four `decide`) | Renamed in the tests, the simulator and the leader. The benchmarks' `--victim` remains |
| No way to find a write's or a rebuild's next step in another crate | The architecture page lists files and functions in order, and explains `advance` |

Two suspected duplicates are not. `snapshot import` checks twice that a growing volume is unchanged: before the resize, which cannot be
undone, and under the lock, which alone excludes a guest. Resizing under the lock would depend on a pushed config that may be
lost. The first check is now skipped after a rollback. `advance_clock` runs twice per loop: before completions are timed, and after the core
has issued requests that the pacer must see.

Clippy's `undocumented_unsafe_blocks` was already an error, and each comment was compared with its code. The blocks are: submitting to and
registering an io_uring, the two views of a pooled buffer, a prefetch, `pre_exec`, and the signal and descriptor calls of the gateway's restart.

## Tests that depended on timing

| Test | Cause | Change |
|---|---|---|
| `rebuild_races` | Counted `learner_placed` events since the cluster's start, including the initial fill | Counts from just before the fault |
| The page in Chromium | Read `status` once, possibly between two sessions | Waits for one output that has all three statements |
| The 16 TiB rebuild | A timeout would restart the session and resend data | Runs with a failure timeout of 10 s; the byte limits are the same. A stall that long could still fail it |
