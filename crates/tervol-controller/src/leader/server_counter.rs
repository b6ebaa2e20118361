//! Computes `ClusterInfo::server_roster`. It covers each server that could report it to a later controller recovery, so
//! controllers that may not know all servers never replace the roster that those have stored.

use tervol_api::{EventKind, ServerMode};
use tervol_protocol::{ServerId, ServerRoster};

use super::servers::ServerTable;
use crate::ClusterState;

#[derive(Default)]
pub(super) struct ServerCounter {
    /// The numbers of server records, of inventories and of mode changes at which the other fields were computed.
    counted_at: (usize, usize, Option<u64>),
    /// Includes the servers that only the directory of a recovery has listed.
    known_roster: ServerRoster,
    removed_ids: Vec<ServerId>,
    /// Its revision changes only with its servers, because every node stores each change.
    published_roster: ServerRoster,
}

impl ServerCounter {
    pub fn compute_roster(&mut self, state: &ClusterState, servers: &ServerTable) -> Option<ServerRoster> {
        // Controllers without a volume may be the empty ones that precede a recovery.
        if state.get_volumes().is_empty() || state.may_lack_volumes() {
            return None;
        }
        let records = state.get_servers();
        let mode_change_count = state.get_event_counts().get(&EventKind::ServerModeChanged).copied();
        let counts = (records.len(), state.count_reported_servers(), mode_change_count);
        if self.counted_at != counts {
            self.counted_at = counts;
            let missing_ids = state.iter_missing_servers().map(|name| ServerId::from_name(name));
            self.known_roster =
                missing_ids.filter(|id| !records.contains_key(id)).chain(records.keys().copied()).collect();
            self.removed_ids =
                records.iter().filter(|(_, record)| record.mode == ServerMode::Removed).map(|(id, _)| *id).collect();
        }
        let stopped_ids = self.removed_ids.iter().filter(|id| !servers.get_observation(**id).is_online());
        let roster = stopped_ids.copied().fold(self.known_roster, ServerRoster::remove_server);
        if !roster.has_same_servers(&self.published_roster) {
            self.published_roster = roster.with_revision(state.get_revision());
        }
        Some(self.published_roster)
    }
}
