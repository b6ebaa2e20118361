//! Computes `ClusterInfo::server_count`. Controllers that may not know all servers never replace the count that those have stored.

use tervol_api::{EventKind, ServerMode};

use crate::ControllerCore;

#[derive(Default)]
pub(super) struct ServerCounter {
    /// The numbers of server records and of mode changes at which `server_count` was computed.
    counted_at: (usize, Option<u64>),
    server_count: usize,
}

impl ServerCounter {
    pub fn count_servers(&mut self, core: &ControllerCore) -> Option<usize> {
        let state = core.get_state();
        // Controllers without a volume may be the empty ones that precede a recovery.
        if state.get_volumes().is_empty() || state.may_lack_volumes() || !core.has_authority() {
            return None;
        }
        let counts = (state.get_servers().len(), state.get_event_counts().get(&EventKind::ServerModeChanged).copied());
        if self.counted_at != counts {
            self.counted_at = counts;
            self.server_count =
                state.get_servers().values().filter(|server| server.mode != ServerMode::Removed).count();
        }
        Some(self.server_count)
    }
}
