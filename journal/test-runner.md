# Running the tests concurrently

`cargo test` ran the test binaries one after another, and kept 7 of 32 cores busy. nextest runs each test as a process, from one queue.

## How many clusters

The first configuration allowed ten fault tests beside twelve tests of any other kind. Two runs of it, on a machine that also ran builds and history checks, each had
two failures that did not recur alone. In the one whose logs show a cause, servers were silent for seconds. The clusters share one virtual disk, and a server whose
disk stalls stops answering. All tests with real clusters are therefore one group, with the limit that the fault tests had before: one cluster per four cores.
Only tests that need no cluster run beside them.

The deployment and Raft tests later ran with one cluster per core. In two of three runs beside several builds, a test at the start of that phase failed: 32 clusters were formatting their
stores at once, and flushes took seconds. One failure was a bug of the [elections](bugs/slow-disks-prevented-election.md). In the other, a server whose disk had stalled was rightly offline for a
`volume create`. They now run with one cluster per two cores.

## Build time

A build of all tests cost 51 CPU minutes, and 33 after a change to `tervol-protocol`. The controller's library is the largest unit. One compilation each, at the same time:

| Options | CPU seconds |
|---|--:|
| `opt-level = 2` | 257 |
| `opt-level = 1` | 244 |
| `opt-level = 2`, `lto = "off"` | 176 |
| `opt-level = 0` | 66 |

Level 1 was expected to halve the time, and gained nothing. With the controller at level 0, 30 simulator seeds cost 12.8 s instead of 12.7 s, so that is a good
local override. It is not the default, because the fleet and scale tests spend their time in the controller.

## A compiler crash

With the CSI driver merged, `rustc` 1.95 crashed in LLVM's `AsmPrinter::emitFunctionBody`, with a null pointer, in three of three builds of the `tervol` binary at `opt-level = 2`.
No working copy had shown it, because they built that package at level 0. `llc` 22 did not reproduce it from the saved modules, so the function is unknown. Level 1 compiles, and tests now use it for that package.
