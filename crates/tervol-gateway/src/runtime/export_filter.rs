//! The exports that one client may see.

use nix::unistd::{Uid, User};
use tervol_nbd::ExportError;
use tervol_protocol::matches_volume_pattern;

pub(super) struct ExportFilter {
    /// Names the client in errors.
    client: String,
    patterns: Vec<String>,
}

impl ExportFilter {
    pub fn new(client: String, patterns: Vec<String>) -> Self {
        Self { client, patterns }
    }

    /// Confines the user `NAME` to the volumes `NAME` and `NAME.*`. Root and the gateway's own user get no filter, since
    /// they can read its credentials. Blocks on the user database.
    pub fn build_for_user(uid: u32) -> Option<Self> {
        let uid = Uid::from_raw(uid);
        if uid.is_root() || uid == Uid::effective() {
            return None;
        }
        Some(match User::from_uid(uid) {
            Ok(Some(User { name, .. })) => Self::new(format!("user {name:?}"), vec![format!("{name}.*"), name]),
            _ => Self::new(format!("uid={uid}, which has no user name,"), Vec::new()),
        })
    }

    /// The result also applies to the volume's snapshots.
    pub fn check_volume(&self, volume_name: &str) -> Result<(), ExportError> {
        if self.patterns.iter().any(|pattern| matches_volume_pattern(pattern, volume_name)) {
            return Ok(());
        }
        Err(ExportError::Refused {
            reason: format!("{} may not use volume {volume_name:?} on this gateway", self.client),
        })
    }

    pub fn check_listing(&self) -> Result<(), ExportError> {
        if self.patterns.is_empty() {
            return Err(ExportError::Refused { reason: format!("{} may not use this gateway", self.client) });
        }
        Ok(())
    }
}
