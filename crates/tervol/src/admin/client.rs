//! The client configuration file and the connection that it describes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tervol_api::VolumeIdentity;
use tervol_api::client::ApiClient;
use tervol_protocol::{ClusterId, ExportIds, ExportMode, ExportName};
use tervol_transport::{ClusterInfoFile, Credentials, RevocationStore};

use super::TlsGateway;
use crate::address::validate_controllers;
use crate::config_file::{Config, load_config, load_with_overrides, resolve_path};
use crate::files::select_revocation_directory;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub credentials: PathBuf,
    /// The API address of every controller.
    pub controllers: Vec<String>,
    /// The NBD socket of each gateway on this machine, by name.
    #[serde(default)]
    pub gateways: BTreeMap<String, PathBuf>,
    #[serde(default)]
    pub tls_gateways: BTreeMap<String, TlsGateway>,
}

impl Config for ClientConfig {
    const KIND: &str = "client";
}

pub struct Client {
    pub api: ApiClient,
    pub credentials: Credentials,
    /// Absolute.
    pub(super) config_path: PathBuf,
    pub(super) socket_paths: BTreeMap<String, PathBuf>,
    pub(super) tls_gateways: BTreeMap<String, TlsGateway>,
}

impl Client {
    pub fn load(config_path: &Path) -> Result<Self> {
        let config_path = std::path::absolute(config_path)?;
        Self::from_config(load_config(&config_path)?, &config_path)
    }

    /// Ignores the environment variables, which describe the cluster of `--config`.
    pub fn load_other_cluster(config_path: &Path) -> Result<Self> {
        let config_path = std::path::absolute(config_path)?;
        Self::from_config(load_with_overrides(&config_path, &[])?, &config_path)
    }

    fn from_config((mut config, directory): (ClientConfig, &Path), config_path: &Path) -> Result<Self> {
        let credentials_path = resolve_path(directory, "credentials", &config.credentials)?;
        let credentials = Credentials::load(&credentials_path)?;
        credentials.check_certificate(&credentials.get_certificate())?;
        let state_directory = select_revocation_directory(&credentials_path);
        let info_file = ClusterInfoFile::new(state_directory.clone(), credentials.get_identity(), &config.controllers);
        let store = RevocationStore::open(credentials.clone(), state_directory);
        for gateway in config.tls_gateways.values_mut() {
            gateway.certificate_directory =
                resolve_path(directory, "certificate_directory", &gateway.certificate_directory)?;
        }
        for (name, path) in &mut config.gateways {
            *path = resolve_path(directory, &format!("gateways.{name}"), path)?;
        }
        Ok(Self {
            tls_gateways: config.tls_gateways,
            api: ApiClient::new(&credentials, validate_controllers(config.controllers)?)?
                .with_revocation_store(store)
                .with_cluster_info_file(info_file),
            credentials,
            config_path: config_path.into(),
            socket_paths: config.gateways,
        })
    }

    pub fn get_default_gateway(&self) -> Result<&str> {
        Ok(self.socket_paths.keys().next().context("the client configuration has no [gateways] entry")?)
    }

    /// Without `gateway`, uses the first gateway by name.
    pub fn format_volume_uri(&self, volume_name: &str, gateway: Option<&str>) -> Result<String> {
        Ok(tervol_nbd::format_export_uri(self.get_socket_path(gateway)?, volume_name))
    }

    /// Returns a URI that reaches no other cluster or volume and, with `snapshot_id`, no later snapshot of the same name.
    pub async fn resolve_snapshot_uri(
        &self,
        volume: &str,
        snapshot: &str,
        snapshot_id: Option<u64>,
        gateway: Option<&str>,
    ) -> Result<String> {
        self.format_volume_uri(&self.pin_snapshot_name(volume, snapshot, snapshot_id).await?, gateway)
    }

    pub async fn pin_snapshot_name(&self, volume: &str, snapshot: &str, snapshot_id: Option<u64>) -> Result<String> {
        self.add_export_ids(ExportName::new(volume, ExportMode::Snapshot(snapshot.to_owned())), snapshot_id).await
    }

    pub async fn add_export_ids(&self, name: ExportName, instance_id: Option<u64>) -> Result<String> {
        let identity = self.api.get_volume_identity(&name.volume, None).await?;
        Ok(name.with_ids(build_export_ids(&identity, instance_id)?).to_string())
    }

    pub fn get_socket_path(&self, gateway: Option<&str>) -> Result<&Path> {
        let name = gateway.map_or_else(|| self.get_default_gateway(), Ok)?;
        let socket_path = self.socket_paths.get(name).with_context(|| {
            format!("gateway={name:?} is not among the configured gateways {:?}", self.socket_paths.keys())
        });
        Ok(socket_path?)
    }
}

pub fn build_export_ids(identity: &VolumeIdentity, instance_id: Option<u64>) -> Result<ExportIds> {
    let cluster_id = &identity.cluster_id;
    let cluster_id = cluster_id.parse().with_context(|| format!("cluster_id={cluster_id:?} is not a 64-bit number"))?;
    Ok(ExportIds { cluster_id: ClusterId(cluster_id), volume_id: identity.volume_id, instance_id })
}
