//! Unlocks each volume once enough of its replicas have reported to this leader. `state/volume_locks.rs` has the rule.

use tervol_protocol::{ReplicaId, ServerId, Timestamp};

use super::context::LeaderContext;
use super::view::VolumeView;
use crate::Command;
use tervol_api::ServerMode;

/// About 40 KB.
const MAX_VOLUMES_PER_COMMAND: usize = 4096;

impl VolumeView<'_> {
    /// The gate passes only the heartbeats whose position the state contains. An absent disk may have a later one.
    fn has_replica_reported(&self, replica_id: ReplicaId) -> bool {
        let location = self.config.iter_locations().find(|location| location.replica_id == replica_id);
        location.is_some_and(|location| {
            self.get_server(location).was_heard_since(Timestamp::default())
                && !self.record.replicas[&replica_id].is_disk_replaced
        })
    }

    /// Returns the servers whose reports the volume's lock waits for, or `None` if it waits for no report.
    pub fn find_locking_servers(&self) -> Option<Vec<ServerId>> {
        let lock = self.state.find_volume_lock(self.config.volume_id)?;
        let is_removed = |server_id| self.state.get_servers()[&server_id].mode == ServerMode::Removed;
        let is_absent = |id: &&ReplicaId| {
            !self.has_replica_reported(**id) && !self.record.find_server(**id).is_some_and(is_removed)
        };
        let absent_ids =
            lock.member_ids.iter().filter(is_absent).chain(lock.learner_ids.iter().find(is_absent)).copied();
        let is_waiting = absent_ids.clone().count() > 1 || lock.required_id.is_some_and(|id| is_absent(&&id));
        is_waiting.then(|| absent_ids.filter_map(|id| self.record.find_server(id)).collect())
    }

    pub fn describe_lock(&self) -> Option<String> {
        let servers = self.state.list_server_names(self.find_locking_servers()?).join(", ");
        Some(format!(
            "the restarted controllers wait for {servers}; start them with their disks, or run `tervol recovery resume`"
        ))
    }
}

#[derive(Default)]
pub(super) struct VolumeUnlocker {
    next_scan_at: Timestamp,
}

impl VolumeUnlocker {
    /// Returns when the next scan is due.
    pub fn propose_unlocks(&mut self, context: &mut LeaderContext) -> Option<Timestamp> {
        let state = context.state;
        state.iter_locked_volumes().next()?;
        if context.now >= self.next_scan_at {
            self.next_scan_at = context.now + context.timeouts.witness_interval;
            let find_proof = |volume_id| {
                let Some(record) = state.get_volumes().get(&volume_id) else { return Some((volume_id, false)) };
                let view = context.observe_cluster().build_view(record);
                let is_absent =
                    record.last_elected.is_some_and(|primary| !view.has_replica_reported(primary.replica_id));
                view.find_locking_servers().is_none().then_some((volume_id, is_absent))
            };
            let proofs = Vec::from_iter(state.iter_locked_volumes().filter_map(find_proof));
            for volumes in proofs.chunks(MAX_VOLUMES_PER_COMMAND).map(Vec::from) {
                context
                    .outbox
                    .propose(Command::UnlockVolumes { timeline_id: state.find_newest_timeline_id(), volumes });
            }
        }
        Some(self.next_scan_at)
    }
}
