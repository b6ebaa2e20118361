//! One complete run, and the counts of the states that runs reach.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::random_faults::FaultInjector;
use crate::{Simulation, SimulationConfig, Violation};

/// States that a sample of runs must reach, or the simulator no longer tests them.
pub const RARE_STATES: &[&str] = &[
    "abandoned_clones",
    "audited_acknowledgments",
    "clones_during_rebuilds",
    "clones_with_replica_down",
    "compared_promotions",
    "compared_snapshot_changes",
    "compared_snapshot_reads",
    "controller.proposal_refused",
    "controller.retirement",
    "controller.rolled_back",
    "controller.snapshot_deleted",
    "controller.vote_lost",
    "deleted_clone_sources",
    "elections_among_four_members",
    "elections_by_one_report",
    "elections_during_snapshot_operations",
    "exits_after_io_error",
    "fenced_operations",
    "gateway.reader_failovers",
    "forced_recoveries_with_loss",
    "gateway.resent_operations",
    "gateway.takeovers",
    "identical_verifications",
    "no_space_errors",
    "operations_in_added_space",
    "operations_lost_with_gateway",
    "reads_of_deleted_snapshots",
    "recoveries_of_half_built_replicas",
    "recoveries_of_suspect_replicas",
    "recoveries_with_unapplied_records",
    "server.digest_mismatches",
    "server.failovers_during_copy",
    "server.failovers_during_promotion",
    "server.failovers_during_proof",
    "server.fenced_guest_requests",
    "server.log_truncations",
    "server.omitted_records",
    "server.paced_writes",
    "server.rebuilds_resumed",
    "server.repairs",
    "server.retention_overflows",
    "server.rollbacks_detected",
    "server.stale_epoch_messages",
    "server.stale_session_messages_at_follower",
    "server.stale_session_messages_at_primary",
    "single_member_sets",
    "snapshot_operations_during_rebuilds",
    "snapshot_operations_with_replica_down",
    "stale_leader_requests",
    "writes_saved_by_superseded_primaries",
];

/// Counts by name. The product's own counters have the prefix `server.`, `gateway.` or `controller.`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(pub BTreeMap<String, u64>);

impl Statistics {
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub(crate) fn add_count(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.0.insert(name.to_owned(), count)),
        }
    }

    pub(crate) fn add_counters(&mut self, prefix: &str, counters: &impl serde::Serialize) {
        let value = serde_json::to_value(counters).expect("counters are serializable");
        for (name, count) in value.as_object().expect("counters are a map") {
            self.add_count(&format!("{prefix}.{name}"), count.as_u64().unwrap_or(0));
        }
    }

    pub fn merge_counts(mut self, other: Self) -> Self {
        other.0.iter().for_each(|(name, count)| self.add_count(name, *count));
        self
    }

    pub fn list_unreached_states(&self) -> Vec<&'static str> {
        RARE_STATES.iter().copied().filter(|name| self.get_count(name) == 0).collect()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct RunReport {
    pub statistics: Statistics,
    /// Equal for two runs only if they had the same events at the same times.
    pub fingerprint: u64,
}

/// Runs a random workload under the random faults of `config.seed`, then ends the faults and runs the final checks.
pub fn run_seed(config: SimulationConfig) -> Result<RunReport, Violation> {
    let run = || {
        let mut simulation = Simulation::start(config)?;
        simulation.start_workload();
        FaultInjector::new(&mut simulation).run()?;
        Ok(RunReport { statistics: simulation.finish()?, fingerprint: simulation.get_fingerprint() })
    };
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Violation::Panic { message: message.unwrap_or("unknown").to_owned() })
    })
}
