//! The exports that one client may see.

use std::fs::read_to_string;

use nix::unistd::{Uid, User};
use tervol_nbd::ExportError;
use tervol_protocol::matches_volume_pattern;

const DEFAULT_OVERFLOW_UID: u32 = 65534;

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
        let overflow_uid =
            read_to_string("/proc/sys/kernel/overflowuid").ok().and_then(|text| text.trim().parse().ok());
        if uid == overflow_uid.unwrap_or(DEFAULT_OVERFLOW_UID) && has_unmapped_users() {
            return Some(Self::new(
                format!("uid={uid}, which stands for every user outside the gateway's user namespace,"),
                Vec::new(),
            ));
        }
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

/// Returns false only if this process's user namespace is shown to map every UID.
fn has_unmapped_users() -> bool {
    match read_to_string("/proc/self/uid_map") {
        Ok(text) => {
            let counts = text.lines().filter_map(|line| line.split_whitespace().nth(2)?.parse::<u64>().ok());
            counts.sum::<u64>() < u32::MAX.into()
        }
        // A kernel without user namespaces lacks the file.
        Err(error) => error.kind() != std::io::ErrorKind::NotFound || !std::path::Path::new("/proc/self").exists(),
    }
}
