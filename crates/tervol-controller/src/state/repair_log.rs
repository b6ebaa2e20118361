//! The events of replicas that have repaired damaged blocks.

use tervol_protocol::{RepairReport, ServerId};

use super::{ClusterState, Transaction};
use tervol_api::EventKind;

impl ClusterState {
    pub(crate) fn is_repair_new(&self, server_id: ServerId, report: &RepairReport) -> bool {
        self.servers.get(&server_id).is_some_and(|server| server.load.volumes.contains(&report.volume_id))
            && self.logged_repairs.get(&(server_id, report.volume_id)) != Some(&report.report_id)
    }
}

impl Transaction<'_> {
    pub(super) fn log_repair(&mut self, server_id: ServerId, report: &RepairReport) -> Option<()> {
        let state = &mut *self.state;
        state.is_repair_new(server_id, report).then_some(())?;
        state
            .logged_repairs
            .retain(|(server_id, volume_id), _| state.servers[server_id].load.volumes.contains(volume_id));
        state.logged_repairs.insert((server_id, report.volume_id), report.report_id);
        let name = state.volumes[&report.volume_id].config.name.clone();
        let detail = format!("repair_count={}: damaged blocks were replaced with a peer's copies", report.repair_count);
        self.log_event(EventKind::BlocksRepaired, Some(&name), Some(server_id), detail);
        Some(())
    }
}
