# Modules with owners

## Problem

Files were short but hid nothing. The storage `Engine` had 110 methods in 17 files over 29 cells, with 203 `borrow` calls, and about
half of the crate's 42 top-level files were in one import cycle. The controller's `Leader` had 57 methods in 13 files. Any file could
change any field of replication's `ServerState`.

## Storage

| Option | Outcome |
|---|---|
| Move the files into directories and keep `impl Engine` | Rejected without building it. A method call needs no import, so the cycles would only become invisible |
| One context object that every component holds | Rejected without building it. It is the old `Engine` under another name |
| Components that get handles to their dependencies when they are built | Chosen. A component cannot call one that is built later, so the compiler enforces the direction |

Three dependencies pointed the wrong way. The I/O throttle asks whether writeback is urgent, which the WAL and two budgets decide, so
it gets a closure. The WAL both kept positions and submitted batches, so it became `Wal` and `LogWriter`. The map budget both counted
memory and started checkpoints, so it became `MapBudget` and `MapLimiter`.

The split left 86 `borrow` calls, each in the module that owns the cell. About half of the reduction is only a change of form: the
state of a replica is now reached through `read_state` and `modify_state`. A borrow can then neither span a suspension nor outlive its
closure, but a closure that uses the same replica again still panics. `ReplicaState` also keeps fields that several modules change.

## Replication and the controller

`ServerState` dereferences immutably to `ServerEnvironment`. Getters would have been plainer, but would have changed every use of
`server.now` without adding a guarantee. `Leader` lends a `LeaderContext` to `VolumeReconciler`, `OperationTable`,
`VerificationTable` and `RecoveryPlanner`, and keeps the routing of requests.

## The check

A check of `use` declarations alone passes a type whose methods are spread over modules. `tervol-layering` therefore also counts a
non-private method on another module's type as a dependency of that module. This rule found cycles in the model, the harness, the
protocol and the storage crate. The check does not look inside macro calls.

## Evidence that behavior is unchanged

The simulator is deterministic. Before and after the storage split, the fingerprints of seeds 1 to 4 and all counters of seeds 0 to 79
were equal. That required keeping the order of wake-ups, which is why `modify_state` wakes no task and `update_state` does.

`store_benchmark DIRECTORY 3 4k-depth-128`, alternately, in a release build without LTO on a busy disk:

| | Writes/s | User CPU per write, µs |
|---|---|---|
| Before the split | 71,354; 62,485; 67,639 | 6.0; 6.1; 6.4 |
| After | 69,826; 72,095; 68,566 | 6.3; 6.4; 6.6 |

The throughput is equal within the noise. User CPU per write may be 4% higher, and includes the setup.
