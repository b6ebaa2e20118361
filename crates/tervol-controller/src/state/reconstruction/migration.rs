//! Conversion of a legacy controller recovery, and the fences that a conversion shares with a recovery.

use tervol_legacy_state as legacy;
use tervol_protocol::{Revision, TimelinePosition, VolumeId};

use super::{History, Reconstruction, ReportedReplica, ResolvedVolume};
use crate::state::ClusterState;
use crate::state::migration::convert::*;

impl ClusterState {
    /// No record shows which gateway has a client of an earlier release that may reconnect by a name. So each is fenced from each
    /// existing name, and from all later volumes of that name, until the operator admits it.
    pub fn fence_existing_names(&mut self) {
        self.reconstruction.admitted_gateways.clear();
        for record in self.volumes.values_mut() {
            record.fences.fence_all_gateways(None);
            self.reconstruction.fenced_names.insert(record.config.name.to_string());
        }
    }
}

convert_structs! {
    ReportedReplica { server_id, entry };
}

impl Convert<Reconstruction> for legacy::Reconstruction {
    fn convert(self) -> Reconstruction {
        let mut checks = self.timeline_checks.unwrap_or_default();
        let resolved_volumes = self.resolved_positions.into_iter().map(|(volume_id, position)| {
            let mut history = History { last_position: position.convert(), ..History::default() };
            if let Some(stored) = checks.resolved_histories.remove(&volume_id) {
                let (revision, timeline_id) = (stored.config_revision.convert(), stored.timeline_id.convert());
                history.config_position = TimelinePosition { revision, timeline_id };
                history.replica_ids = stored.replica_ids.convert();
            }
            (volume_id.convert(), ResolvedVolume { history, claimed_ids: Vec::new(), configured_ids: None })
        });
        // The survivor's revision was not stored, but it follows the creation of each volume that it has purged.
        let purged_ids = self.purged_volume_ids.into_iter().map(Convert::convert);
        let purge_revisions = purged_ids.map(|volume_id: VolumeId| Revision(volume_id.get_revision().0 + 1));
        Reconstruction {
            required_server_count: self.required_server_count,
            is_open: self.required_server_count.is_some(),
            reported_servers: self.reported_servers.convert(),
            unclaimed_replicas: self.unclaimed_replicas.convert(),
            resolved_volumes: resolved_volumes.collect(),
            surviving_volumes: self.surviving_volumes.convert(),
            surviving_modes: self.surviving_modes.convert(),
            surviving_revision: purge_revisions.max().unwrap_or_default(),
            surviving_timeline_ends: checks.surviving_timeline_ends.convert(),
            admitted_gateways: self.admitted_gateways.convert(),
            // These include the names that the recovery has withheld.
            contested_names: self
                .fenced_names
                .iter()
                .filter(|_| !checks.ambiguous_volume_ids.is_empty())
                .cloned()
                .collect(),
            fenced_names: self.fenced_names,
            ..Reconstruction::default()
        }
    }
}
