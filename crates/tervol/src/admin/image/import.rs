//! The steps that the imports of images and of streams share. The controllers execute each one only while the import
//! holds the volume.

use anyhow::{Result, anyhow};
use indicatif::ProgressBar;
use tervol_api::client::ClientError;
use tervol_api::{AbortImportQuery, ApiError, FinishImportRequest, ImportedSnapshot, SnapshotStatus};

use super::lock::VolumeLock;
use super::progress::run_transfer;
use super::wait_until_detached;
use crate::admin::Client;

pub struct Import<'a> {
    pub client: &'a Client,
    pub volume: &'a str,
    pub gateway: Option<&'a str>,
    /// Locks the volume, and marks it as incomplete.
    pub token: u64,
    /// The snapshot that a failure returns to. Without it, a failure deletes the volume.
    pub base: Option<&'a SnapshotStatus>,
}

impl<'a> Import<'a> {
    pub fn new(client: &'a Client, volume: &'a str, gateway: Option<&'a str>) -> Result<Self> {
        client.get_socket_path(gateway)?;
        drop(crate::signals::defer_termination()?);
        Ok(Self { client, volume, gateway, token: rand::random(), base: None })
    }

    pub async fn create_volume(&self, size_bytes: u64, pool: &tervol_protocol::PoolName) -> Result<()> {
        match self.client.api.create_incomplete_volume(self.volume, size_bytes, pool, self.token).await {
            Ok(_) => Ok(()),
            Err(error) if is_refusal(&error) => Err(error.into()),
            Err(error) => self.abort_import(error.into()).await,
        }
    }

    /// Runs `transfer` on the incomplete volume, and then completes that. Returns the result of `transfer`.
    pub async fn write_content(
        &self,
        snapshot: Option<ImportedSnapshot>,
        transfer: impl FnOnce(&str, u64, &ProgressBar) -> Result<u64> + Send + 'static,
    ) -> Result<u64> {
        let mut data_bytes = 0;
        let write_locked = async {
            let lock = VolumeLock::acquire(self.client, self.volume, self.gateway, Some(self.token)).await?;
            data_bytes = run_transfer(format!("Importing {}", self.volume), lock.uri.clone(), transfer).await?;
            let lock = lock.verify().await?;
            let request = FinishImportRequest { attachment_generation: lock.generation, snapshot };
            anyhow::Ok(self.client.api.finish_import(self.volume, self.token, &request).await?)
        };
        if let Err(error) = write_locked.await {
            self.abort_import(error).await?;
        }
        wait_until_detached(self.client, self.volume).await;
        Ok(data_bytes)
    }

    /// Discards the import's writes, and returns `error` with the volume's state. Succeeds if the import has finished
    /// in spite of `error`.
    pub async fn abort_import(&self, error: anyhow::Error) -> Result<()> {
        let volume = self.volume;
        let query = AbortImportQuery { base_snapshot_id: self.base.map(|base| base.snapshot_id) };
        let outcome = match (self.client.api.abort_import(volume, self.token, query).await, self.base) {
            (Err(ClientError::Api(ApiError::ImportFinished { .. })), _) => return Ok(()),
            (Ok(()), Some(base)) => format!(
                "its writes were discarded: volume {volume:?} has the content of snapshot {:?} and the stream's size",
                base.name
            ),
            (Ok(()), None) => format!("volume {volume:?} was deleted"),
            (Err(ClientError::Api(cause @ ApiError::UnknownVolume { .. })), _) => cause.to_string(),
            (Err(ClientError::Api(ApiError::ImportSuperseded { .. })), _) => {
                format!("it has left volume {volume:?} as it is, because it does not hold it")
            }
            (Err(cause), _) => format!("volume {volume:?} may remain incomplete ({:#})", anyhow!(cause)),
        };
        Err(error.context(format!("the import failed, and {outcome}")))
    }
}

/// Whether the request that returned `error` is known to have changed nothing.
pub fn is_refusal(error: &ClientError) -> bool {
    match error {
        ClientError::Api(error) => !matches!(error, ApiError::Timeout { .. } | ApiError::ImportSuperseded { .. }),
        ClientError::NoLeader { .. } | ClientError::IncompatibleResponse { .. } => false,
        _ => true,
    }
}
