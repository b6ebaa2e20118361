//! Faults injected into real processes under checked NBD load. See `docs/development/fault-tests.md`.
//!
//! Every test ends with `Scenario::finish`: no wrong read, no guest error, a volume that heals unaided, and replicas
//! that are identical and correct when exported from their stopped servers.

mod attachments;
mod backup;
mod clock;
mod controller_recovery;
mod controllers;
mod corruption;
mod deletion;
mod disk_errors;
mod disk_full;
mod divergence;
mod fencing;
mod images;
mod kept_members;
mod late_messages;
mod limits;
mod lost_files;
mod messages;
mod nbd_edges;
mod old_disks;
mod operations;
mod overload;
mod partitions;
mod power_loss;
mod rebuild_interruptions;
mod rebuild_races;
mod recovery;
mod resize;
mod saturated_shards;
mod scenario;
mod server_memory;
mod shards;
mod slow_servers;
mod small_disks;
mod snapshot_groups;
mod snapshots;
mod sparse;
mod stalls;
mod stuck_operations;
