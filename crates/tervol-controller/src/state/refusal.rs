//! Events for the stale sessions that replicas have refused.

use tervol_protocol::{ServerId, StaleSessionReport};

use super::{ClusterState, Transaction};
use tervol_api::EventKind;

/// Servers repeat their reports, so each volume remembers this many of those that it has logged.
const LOGGED_REFUSAL_CAPACITY: usize = 16;

impl ClusterState {
    /// Whether `report` comes from a replica of its volume and has no event yet.
    pub(crate) fn is_refusal_new(&self, server_id: ServerId, report: &StaleSessionReport) -> bool {
        self.volumes.get(&report.volume_id).is_some_and(|record| {
            record.find_replica(server_id).is_some() && !record.logged_refusals.contains(&(server_id, report.session))
        })
    }
}

impl Transaction<'_> {
    /// Publishes no config, so it cannot disturb the volume.
    pub(super) fn log_refusal(&mut self, server_id: ServerId, report: &StaleSessionReport) -> Option<()> {
        self.state.is_refusal_new(server_id, report).then_some(())?;
        let StaleSessionReport { volume_id, session, sender, receiver_role } = *report;
        let sender_name = self.state.servers.get(&sender).map_or("unknown", |server| &server.registration.name);
        let detail = format!(
            "the {receiver_role} refused epoch={} session_id={:x} from sender={sender_name}",
            session.epoch, session.id.0
        );
        let record = self.state.volumes.get_mut(&volume_id)?;
        if record.logged_refusals.len() == LOGGED_REFUSAL_CAPACITY {
            record.logged_refusals.pop_front();
        }
        record.logged_refusals.push_back((server_id, session));
        let name = record.config.name.clone();
        self.log_event(EventKind::StaleSessionRefused, Some(&name), Some(server_id), detail);
        Some(())
    }
}
