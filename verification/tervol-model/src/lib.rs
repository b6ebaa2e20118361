//! An exhaustive model check of the replication protocol of one volume.
//!
//! The model is a specification: it shares no code with the servers. `docs/development/model-check.md` lists its
//! bounds and abstractions.

mod checker;
mod configuration;
mod invariant;
mod log;
mod property;
mod protocol;
mod replica_set;
mod rule;
mod state;

pub use checker::{Counterexample, Report, check_promises, find_counterexample};
pub use configuration::{Bounds, CONFIGURATIONS, Configuration};
pub use property::{Event, Promise};
pub use rule::Rule;
