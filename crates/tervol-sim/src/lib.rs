//! A deterministic simulator that runs the production server, storage, gateway and controller logic.
//!
//! [`run_seed`] derives a configuration, a workload and faults from one seed. Scenario tests script a [`Simulation`]
//! directly. Both are subject to the same checks, which `docs/simulator.md` lists.

mod audit;
mod cluster;
mod config;
mod content;
mod disk;
mod history;
mod ledger;
mod linearizability;
mod message_kind;
mod network;
mod random_faults;
mod run;
mod scheduler;
mod violation;

pub use cluster::{Client, CrashKind, RuleAction, RuleId, Simulation, SnapshotQuery};
pub use config::{MessageFaults, SimulationConfig, WorkloadConfig};
pub use content::WriteId;
pub use disk::DiskSnapshot;
pub use history::OperationId;
pub use message_kind::MessageKind;
pub use network::{Address, Envelope, LinkFault};
pub use run::{RARE_STATES, RunReport, Statistics, run_seed};
pub use violation::Violation;
