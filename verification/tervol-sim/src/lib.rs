//! A deterministic simulator that runs the production server, storage, gateway and controller logic.
//!
//! [`run_seed`] derives a configuration, a workload and faults from one seed. Scenario tests script a [`Simulation`]
//! directly. Both are subject to the same checks, which `docs/development/simulator.md` lists.

mod audit;
mod cluster;
mod config;
mod content;
mod cpu_costs;
mod damage_log;
mod disk;
mod disk_throttle;
mod handles;
mod history;
mod interference;
mod ledger;
mod linearizability;
pub mod matrix;
mod message_kind;
mod network;
mod random_faults;
mod run;
mod scheduler;
mod server_process;
mod statistics;
mod violation;
mod write_fault;

pub use cluster::{CrashKind, GuestKind, RuleAction, RuleId, Simulation, Slowdown, SnapshotQuery};
pub use config::{FabricConfig, MessageFaults, SimulationConfig, WorkloadConfig};
pub use content::WriteId;
pub use disk::DiskSnapshot;
pub use disk_throttle::DiskLimits;
pub use handles::{Client, GuestId, OperationId};
pub use interference::Interference;
pub use message_kind::MessageKind;
pub use network::{Address, Envelope, LinkFault};
pub use run::{RunReport, run_migrated_seed, run_seed};
pub use statistics::{RARE_STATES, Statistics};
pub use violation::Violation;
pub use write_fault::{FileKind, WriteFaultKind};
