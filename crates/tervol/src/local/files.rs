//! Generates the credentials and configuration files of a local cluster.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use tervol_transport::{CertificateAuthority, Identity, Role};

use super::addresses::{API_PORT, METRICS_PORT, NBD_PORT, NODE_PORT, create_private_directory, get_socket_directory};
use super::state::{ClusterState, NodeState};
use crate::admin::{ClientConfig, TlsGateway};
use crate::files::replace_file;
use crate::node::{ControllerConfig, GatewayConfig, ServerConfig};

/// Shorter than a controller's default, because a local node restarts in seconds and its volumes are small.
const LOCAL_REPLACEMENT_DELAY: std::time::Duration = std::time::Duration::from_secs(60);

const NBD_CLIENT_NAME: &str = "nbd-client";
pub const CLIENT_CONFIG_FILE: &str = "client.toml";

/// Creates what is missing. Existing node configurations, which may have been edited, are kept unless `is_stale`.
pub fn generate_files(state: &ClusterState, is_stale: bool) -> Result<()> {
    for name in ["config", "credentials", "data", "logs"] {
        create_private_directory(&state.directory.join(name))?;
    }
    create_private_directory(&get_socket_directory(&state.directory))?;
    let authority_path = state.directory.join("credentials/authority.pem");
    if !authority_path.exists() {
        CertificateAuthority::generate()?.save(&authority_path)?;
    }
    let authority = CertificateAuthority::load(&authority_path)?;
    let issue_credentials = |name: &str, role, hosts: &[String]| -> Result<PathBuf> {
        let relative_path = PathBuf::from(format!("credentials/{name}.pem"));
        let path = state.directory.join(&relative_path);
        if !path.exists() {
            authority.issue_credentials(&Identity::new(name, role), hosts)?.save(&path)?;
        }
        Ok(relative_path)
    };

    for node in &state.nodes {
        fs::create_dir_all(&node.data_directory)?;
        let credentials = Path::new("..").join(issue_credentials(&node.name, node.role, &[node.ip.to_string()])?);
        if is_stale || !node.config_file.exists() {
            write_node_config(state, node, credentials)?;
        }
    }
    let nbd_credentials = issue_credentials(NBD_CLIENT_NAME, Role::NbdClient, &[])?;
    let certificate_directory = nbd_credentials.with_extension("");
    crate::credentials::export_file(
        &state.directory.join(nbd_credentials),
        &state.directory.join(&certificate_directory),
    )?;
    let describe_gateway = |node: &NodeState| {
        let address = node.format_address(NBD_PORT);
        let certificate_directory = certificate_directory.clone();
        (node.name.clone(), TlsGateway { address, certificate_directory })
    };
    for (file_name, role) in [(CLIENT_CONFIG_FILE, Role::Admin), ("client-read-only.toml", Role::ReadOnly)] {
        let config = ClientConfig {
            credentials: issue_credentials(&role.to_string(), role, &[])?,
            controllers: list_controller_addresses(state, API_PORT),
            gateways: state
                .iter_nodes(Role::Gateway)
                .map(|node| (node.name.clone(), get_socket_path(&state.directory, node)))
                .collect(),
            tls_gateways: state.iter_nodes(Role::Gateway).map(describe_gateway).collect(),
        };
        write_config(&state.directory.join(file_name), &config)?;
    }
    Ok(())
}

pub fn get_socket_path(cluster_directory: &Path, gateway: &NodeState) -> PathBuf {
    get_socket_directory(cluster_directory).join(format!("{}.sock", gateway.name))
}

fn list_controller_addresses(state: &ClusterState, port: u16) -> Vec<String> {
    state.iter_nodes(Role::Controller).map(|node| node.format_address(port)).collect()
}

fn write_node_config(state: &ClusterState, node: &NodeState, credentials: PathBuf) -> Result<()> {
    let data_directory = Path::new("../data").join(&node.name);
    let listen_address = node.format_address(NODE_PORT);
    let metrics_address = Some(node.format_address(METRICS_PORT));
    let controllers = list_controller_addresses(state, NODE_PORT);
    let failure_timeout = state.settings.failure_timeout;
    match node.role {
        Role::Controller => {
            let members = state.iter_nodes(Role::Controller);
            let config = ControllerConfig {
                volume_metrics: false,
                credentials,
                data_directory,
                listen_address,
                api_listen_address: node.format_address(API_PORT),
                metrics_address,
                failure_timeout,
                replacement_delay: Some(state.settings.replacement_delay.unwrap_or(LOCAL_REPLACEMENT_DELAY)),
                members: members.map(|member| (member.name.clone(), member.format_address(API_PORT))).collect(),
            };
            write_config(&node.config_file, &config)
        }
        Role::Server => {
            let config = ServerConfig {
                credentials,
                data_directory,
                listen_address,
                advertised_address: None,
                metrics_address,
                controllers,
                host: Some(node.name.clone()),
                rack: None,
                zone: None,
                pool: None,
                failure_timeout,
                poll_duration: None,
                saturation_iops: None,
                wal_size: state.settings.wal_bytes.map(ByteSize),
                memory_limit: state.settings.memory_bytes.map(ByteSize),
                metadata_cache_size: None,
                metadata_delta_size: None,
                redirect_threshold: None,
                hedged_read_percent: None,
                catch_up_skips_old_blocks: None,
                max_backlog_size: state.settings.max_backlog_bytes.map(ByteSize),
                disk_bandwidth: None,
                disk_iops: None,
                shard_count: state.settings.server_shard_count.or_else(|| {
                    crate::node::limit_local_shard_count(
                        state.iter_nodes(Role::Server).count(),
                        state.settings.memory_bytes,
                    )
                }),
                min_shard_replicas: state.settings.min_shard_replica_count,
            };
            write_config(&node.config_file, &config)
        }
        _ => {
            let config = GatewayConfig {
                volume_metrics: false,
                credentials,
                socket_path: get_socket_path(&state.directory, node),
                socket_group_access: false,
                socket_isolates_users: false,
                tls_listen_address: Some(node.format_address(NBD_PORT)),
                tls_clients: [(NBD_CLIENT_NAME.into(), vec!["*".into()])].into(),
                reload_closes_tls: false,
                source_ip: Some(node.ip.into()),
                metrics_address,
                controllers,
                failure_timeout,
                poll_duration: None,
                saturation_iops: None,
                batch_interval: None,
                memory_limit: state.settings.memory_bytes.map(ByteSize),
                shard_count: None,
                force_attach: false,
            };
            write_config(&node.config_file, &config)
        }
    }
}

fn write_config(path: &Path, config: &impl Serialize) -> Result<()> {
    replace_file(path, &toml::to_string(config)?)
}
