//! The exports that one client may see.

use tervol_nbd::ExportError;
use tervol_protocol::{SNAPSHOT_SEPARATOR, matches_volume_pattern};

use crate::lock_token::TOKEN_SEPARATOR;

pub(super) struct ExportFilter {
    /// Names the client in errors.
    client: String,
    patterns: Vec<String>,
}

impl ExportFilter {
    pub fn new(client: String, patterns: Vec<String>) -> Self {
        Self { client, patterns }
    }

    /// The export of a snapshot, `volume@snapshot`, follows its volume.
    pub fn check_export(&self, name: &str) -> Result<(), ExportError> {
        let volume_name = name.split([SNAPSHOT_SEPARATOR, TOKEN_SEPARATOR]).next().unwrap_or(name);
        if self.patterns.iter().any(|pattern| matches_volume_pattern(pattern, volume_name)) {
            return Ok(());
        }
        Err(ExportError::Refused { reason: format!("{} may not use export {name:?} on this gateway", self.client) })
    }

    pub fn check_listing(&self) -> Result<(), ExportError> {
        if self.patterns.is_empty() {
            return Err(ExportError::Refused { reason: format!("{} may not use this gateway", self.client) });
        }
        Ok(())
    }
}
