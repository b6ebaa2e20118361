//! Faults injected into real processes under checked NBD load. `docs/fault-tests.md` maps fault kinds to tests.
//!
//! Every test ends with `Scenario::finish`: no wrong read, no guest error, a volume that heals unaided, and replicas
//! that are identical and correct when exported from their stopped servers.

mod attachments;
mod backup;
mod clock;
mod controllers;
mod corruption;
mod deletion;
mod disk_errors;
mod disk_full;
mod fencing;
mod images;
mod late_messages;
mod limits;
mod messages;
mod nbd_edges;
mod old_disks;
mod operations;
mod partitions;
mod power_loss;
mod rebuild_interruptions;
mod rebuild_races;
mod recovery;
mod resize;
mod scenario;
mod snapshots;
mod sparse;
mod stalls;
