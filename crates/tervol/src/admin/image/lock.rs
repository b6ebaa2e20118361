//! Keeps guests off a volume while an import or export uses it.

use anyhow::{Context, Result, ensure};
use tervol_nbd::client::NbdClient;
use tervol_protocol::{AttachmentGeneration, ExportMode, ExportName};

use super::progress::run_interruptibly;
use crate::admin::Client;
use crate::admin::client::build_export_ids;

/// The gateway refuses all connections but those with the same token, and its attachment excludes other gateways.
pub struct VolumeLock {
    connection: NbdClient,
    /// Reaches only this lock's attachment, so a late connection can neither read nor write another one.
    pub uri: String,
    pub generation: AttachmentGeneration,
}

impl VolumeLock {
    /// With `import_token`, fails unless that import holds the volume.
    pub async fn acquire(
        client: &Client,
        volume: &str,
        gateway: Option<&str>,
        import_token: Option<u64>,
    ) -> Result<Self> {
        let name = ExportName::new(volume, ExportMode::Lock(import_token.unwrap_or_else(rand::random)));
        let connect = |uri: String| run_interruptibly(move || Ok(NbdClient::connect(&uri)?));
        let _attaching_connection = connect(client.format_volume_uri(&name.to_string(), gateway)?).await?;
        let identity = client.api.get_volume_identity(volume, import_token).await?;
        let generation = identity.attachment_generation.with_context(|| {
            format!(
                "the controllers record no attachment of volume {volume:?}: it was detached, a handoff is pending, or \
                 the gateway belongs to another cluster"
            )
        })?;
        let name = name.with_ids(build_export_ids(&identity, Some(generation.0))?);
        let uri = client.format_volume_uri(&name.to_string(), gateway)?;
        let connection = connect(uri.clone()).await?;
        let (size_bytes, expected_bytes) = (connection.get_size_bytes(), identity.size_bytes);
        ensure!(size_bytes == expected_bytes, "the gateway has size_bytes={size_bytes}, expected {expected_bytes}");
        Ok(Self { connection, uri, generation })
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
