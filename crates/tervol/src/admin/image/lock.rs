//! Keeps guests off a volume while an import or export uses it.

use anyhow::{Context, Result};
use tervol_gateway::format_locked_name;
use tervol_nbd::client::NbdClient;

use super::progress::run_interruptibly;
use crate::admin::Client;

/// The gateway refuses all connections but those to the same URI, and its attachment excludes other gateways.
pub struct VolumeLock {
    connection: NbdClient,
}

/// Returns the URI for [`VolumeLock::acquire`].
pub fn format_locked_uri(client: &Client, volume_name: &str, token: u64, gateway: Option<&str>) -> Result<String> {
    client.format_volume_uri(&format_locked_name(volume_name, token), gateway)
}

impl VolumeLock {
    pub async fn acquire(uri: String) -> Result<Self> {
        run_interruptibly(move || Ok(Self { connection: NbdClient::connect(&uri)? })).await
    }

    /// Fails if the attachment has ended since `acquire`, as after `volume detach` or a forced attachment: the primary
    /// answers a read only for the current one.
    pub async fn verify(mut self) -> Result<Self> {
        let read_byte = move || {
            self.connection.read_at(0, 1).context("the attachment has ended, so another client may have written")?;
            Ok(self)
        };
        run_interruptibly(read_byte).await
    }
}
