//! The space limits, and the events of servers that fill up.

use tervol_protocol::ServerId;

use super::Transaction;
use tervol_api::{EventKind, SpaceLevel, SpaceLimits};

const MAX_NAMED_VOLUME_COUNT: usize = 10;

impl Transaction<'_> {
    pub(super) fn set_space_limits(&mut self, previous_version: u64, limits: SpaceLimits) -> Option<()> {
        if previous_version != self.state.limits_version {
            return None;
        }
        self.state.space_limits = limits;
        self.state.limits_version += 1;
        Some(())
    }

    pub(super) fn log_space_level(&mut self, server_id: ServerId, level: SpaceLevel, free_bytes: u64) -> Option<()> {
        let server = self.state.servers.get_mut(&server_id).filter(|server| server.logged_space_level != level)?;
        server.logged_space_level = level;
        let volume_ids = &server.load.volumes;
        let names = volume_ids.iter().map(|volume_id| self.state.volumes[volume_id].config.name.as_str());
        let mut names: Vec<_> = names.take(MAX_NAMED_VOLUME_COUNT).collect();
        names.extend((names.len() < volume_ids.len()).then_some("..."));
        let detail = format!(
            "level={level} free_bytes={free_bytes} replica_count={} volumes={}",
            volume_ids.len(),
            names.join(",")
        );
        let kind = if level == SpaceLevel::Full { EventKind::ServerFull } else { EventKind::SpaceLevelChanged };
        self.log_event(kind, None, Some(server_id), detail);
        Some(())
    }
}
