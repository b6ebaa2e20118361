//! What a run counts, and the rare states that a range of seeds must reach.

use std::collections::BTreeMap;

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
    "controller.server_slow",
    "controller.snapshot_deleted",
    "controller.volume_flattened",
    "controller.vote_lost",
    "deleted_clone_sources",
    "elections_among_four_members",
    "elections_by_one_report",
    "elections_by_pinned_backup",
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
    "orphaned_images",
    "overwritten_images",
    "promotions_with_shared_files",
    "reads_of_deleted_snapshots",
    "recoveries_of_half_built_replicas",
    "recoveries_of_suspect_replicas",
    "recoveries_with_unapplied_records",
    "rejoins",
    "released_images",
    "server.backlog_bytes_read",
    "server.backlogs_lost",
    "server.digest_mismatches",
    "server.failovers_during_copy",
    "server.failovers_during_promotion",
    "server.failovers_during_proof",
    "server.fenced_guest_requests",
    "server.hedged_read_wins",
    "server.log_truncations",
    "server.omitted_records",
    "server.paced_writes",
    "server.rebuilds_resumed",
    "server.repairs",
    "server.replays_completed",
    "server.retention_overflows",
    "server.rollbacks_detected",
    "server.stale_epoch_messages",
    "server.stale_session_messages_at_follower",
    "server.stale_session_messages_at_primary",
    "single_member_sets",
    "snapshot_operations_during_rebuilds",
    "snapshot_operations_with_replica_down",
    "stale_leader_requests",
    "write_damage.Data",
    "write_damage.Index",
    "write_damage.Manifest",
    "write_damage.Table",
    "write_damage.Wal",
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
