//! An exhaustive model check of the replication protocol of one volume.
//!
//! The model is a specification: it shares no code with the servers. `docs/model-check.md` lists its bounds and
//! abstractions. Each protocol module lists its enabled actions and applies them.

mod checker;
mod configuration;
mod election;
mod fault;
mod log;
mod membership;
mod property;
mod read;
mod rebuild;
mod replica_set;
mod replication;
mod rule;
mod state;

pub use checker::{Counterexample, Report, check_promises, find_counterexample};
pub use configuration::{Bounds, CONFIGURATIONS, Configuration};
pub use property::{Event, Promise};
pub use rule::Rule;
