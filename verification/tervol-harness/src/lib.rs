//! Black-box tests and benchmarks. The harness reaches Tervol only through its command line, NBD and signals.
//!
//! ```no_run
//! use std::time::Duration;
//! use tervol_harness::{ClusterOptions, Load, LoadOptions, LocalCluster, Role};
//!
//! # fn main() -> anyhow::Result<()> {
//! let cluster = LocalCluster::start(ClusterOptions::default())?;
//! let volumes = [cluster.create_volume("db", 64 << 20)?];
//! volumes[0].fill()?;
//! let load = Load::start(&volumes, LoadOptions::default())?;
//! let primary = cluster.find_server("db", Role::Primary)?;
//! cluster.kill_node(&primary)?;
//! cluster.wait_until_replaced("db", &primary, Duration::from_secs(60))?;
//! load.stop().check_no_errors()?;
//! cluster.verify_volumes(&volumes)?;
//! cluster.close();
//! # Ok(())
//! # }
//! ```

pub mod acceptance;
pub mod backup;
pub mod bench;
pub mod checker;
pub mod cluster;
pub mod command_times;
pub mod compare;
pub mod faults;
pub mod figures;
pub mod guest_relays;
pub mod linux_guest;
pub mod load;
pub mod network;
mod panic_message;
pub mod process;
pub mod report;
pub mod scale_out;
pub mod sector;
pub mod size_limits;
pub mod small_disk;
pub mod snapshot;
pub mod snapshot_groups;
pub mod soak;
pub mod space_churn;
pub mod status;
pub mod upgrade;
pub mod volume;

pub use cluster::{ClusterOptions, LocalCluster};
pub use load::{Load, LoadOptions};
pub use process::wait_until;
pub use report::LoadReport;
pub use status::{Role, VolumeStatus};
pub use tervol_known_issue as known_issue;
pub use volume::CheckedVolume;
