//! A volume that is not reconstructed yet may still have a guest. A gateway that loses its access meanwhile must not keep it.

use tervol_api::EventKind;
use tervol_protocol::{GatewayId, VolumeId, WriterRecord};

use super::former_servers::FormerServers;
use crate::state::attachment_state::Transition;
use crate::state::{ClusterState, Transaction, VolumeRecord};

impl ClusterState {
    /// Counts the former servers that have not reported, unless a current directory has listed their volumes.
    pub(crate) fn count_unreported_servers(&self) -> usize {
        self.reconstruction.former_servers.count_unreported()
    }

    /// Returns whether servers that have not reported may serve volumes of which this state has no record.
    pub(crate) fn may_lack_volumes(&self) -> bool {
        self.is_recovery_open() && self.reconstruction.proved_revision.is_none() || self.count_unreported_servers() > 0
    }

    /// Returns each name that an unresolved volume may have, unless the surviving controller has purged it.
    pub(crate) fn list_unresolved_names(&self) -> Vec<(VolumeId, String)> {
        let mut names = Vec::new();
        for volume_id in self.iter_unresolved_ids() {
            let evidence = self.collect_evidence(volume_id);
            if !evidence.is_purged() {
                names.extend(evidence.collect_names().into_iter().map(|(name, _)| (volume_id, name.to_string())));
            }
        }
        names
    }

    /// Returns the names of the unresolved volumes whose newest known config has an attachment or a required token of the gateway.
    pub(in crate::state) fn list_held_unresolved_volumes(&self, gateway_id: GatewayId) -> Vec<String> {
        let is_held = |volume_id| {
            self.collect_evidence(volume_id).find_newest_config().is_some_and(|config| {
                config.attachment.is_some_and(|holder| holder.gateway_id == gateway_id)
                    || config.writer.token.is_some_and(|issued| issued.is_required && issued.gateway_id == gateway_id)
            })
        };
        let names = self.list_unresolved_names().into_iter();
        let held = names.filter(|(volume_id, _)| self.has_corrected_transitions() && is_held(*volume_id));
        held.map(|(_, name)| name).collect()
    }
}

impl Transaction<'_> {
    pub(super) fn omit_unreported_servers(&mut self) -> Option<()> {
        let server_count = self.state.count_unreported_servers();
        (server_count > 0 && !self.state.is_recovery_open()).then_some(())?;
        self.state.reconstruction.former_servers = FormerServers::default();
        self.log_event(
            EventKind::ControllerRecovery,
            None,
            None,
            format!("omitted unreported server_count={server_count}"),
        );
        Some(())
    }

    /// `is_revoked` says that the gateway has lost its credentials, and not only a grant.
    pub(in crate::state) fn record_lost_access(&mut self, gateway_id: GatewayId, is_revoked: bool) {
        if self.state.revision.get_generation() > 0 && self.state.has_corrected_transitions() {
            let reconstruction = &mut self.state.reconstruction;
            let gateway_ids =
                if is_revoked { &mut reconstruction.revoked_gateways } else { &mut reconstruction.ungranted_gateways };
            gateway_ids.insert(gateway_id);
        }
    }

    /// Ends the restored attachment and token of a gateway that has lost its access to `record` since the start of the recovery.
    pub(super) fn end_lost_access(&self, record: &mut VolumeRecord) {
        let (config, reconstruction) = (&record.config, &self.state.reconstruction);
        let holder_id = config.attachment.map(|holder| holder.gateway_id);
        let has_lost_access = |gateway_id: &GatewayId| {
            reconstruction.revoked_gateways.contains(gateway_id)
                || reconstruction.ungranted_gateways.contains(gateway_id)
                    && !self.state.is_granted(*gateway_id, &config.name)
        };
        if let Some(gateway_id) =
            holder_id.or(config.writer.token.map(|issued| issued.gateway_id)).filter(has_lost_access)
        {
            record.change_attachment(Transition::DetachHolder);
            record.config.takeover = None;
            record.config.writer =
                WriterRecord { first_revision: Some(self.state.revision), ..WriterRecord::default() };
            record.fences.add_fence(gateway_id);
        }
    }
}
