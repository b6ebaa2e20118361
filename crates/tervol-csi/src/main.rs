//! A driver for the Container Storage Interface.
//!
//! Neither service has a database. The controller service reads its state from the cluster, and the node service from the kernel.

#![expect(clippy::result_large_err, reason = "tonic defines the error type of every call")]

mod controller;
mod identity;
mod locks;
mod names;
mod node;
mod validation;

use std::io::IsTerminal;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bpfman_csi::v1::controller_server::ControllerServer;
use bpfman_csi::v1::identity_server::IdentityServer;
use bpfman_csi::v1::node_server::NodeServer;
use clap::Parser;
use tervol_api::client::ApiClient;
use tervol_device::{Driver, EndedTokenPolicy};
use tervol_transport::{ClusterInfoFile, Credentials, RevocationStore};
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};

use self::controller::ControllerService;
use self::identity::IdentityService;
use self::names::VolumePrefix;
use self::node::NodeService;

const MAX_CALLS_PER_CONNECTION: u32 = 256;

/// Tervol's driver for Kubernetes. See docs/kubernetes.md
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The Unix socket to serve, with or without `unix://`
    #[arg(long, env = "CSI_ENDPOINT", value_name = "PATH", global = true, default_value = "/csi/csi.sock")]
    endpoint: String,
    #[command(subcommand)]
    service: Service,
}

#[derive(clap::Subcommand)]
enum Service {
    /// Create, publish, expand and delete volumes and snapshots
    Controller {
        #[arg(long, value_name = "FILE")]
        credentials: PathBuf,
        /// The API address of every controller
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        controllers: Vec<String>,
        /// Starts the name of each new volume. The driver treats all other volumes as missing
        #[arg(long, value_name = "TEXT", default_value = "csi.")]
        volume_prefix: VolumePrefix,
        /// An existing directory for the revocations and controller addresses that the cluster announces
        #[arg(long, value_name = "DIRECTORY")]
        state_directory: PathBuf,
    },
    /// Map, format and mount the volumes of this machine, and reconnect its devices. Needs no credentials
    Node {
        /// The name in the credentials of this machine's gateway
        #[arg(long, value_name = "NAME")]
        gateway: String,
        #[arg(long, value_name = "PATH", default_value = "/run/tervol/nbd.sock")]
        gateway_socket: PathBuf,
    },
    /// Only reconnect the devices. A killed node service cannot restart while one of its programs waits for a device
    Mapper,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { endpoint, service } = Arguments::parse();
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(std::io::stderr().is_terminal()).init();
    let mut termination = signal(SignalKind::terminate())?;
    let router = tonic::transport::Server::builder()
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .add_service(IdentityServer::new(IdentityService));
    let router = match service {
        Service::Controller { credentials, controllers, volume_prefix, state_directory } => {
            let api = create_api_client(&credentials, controllers, state_directory)?;
            router.add_service(ControllerServer::new(ControllerService::new(api, volume_prefix)))
        }
        Service::Node { gateway, gateway_socket } => {
            tervol_api::validate_node_name(&gateway)?;
            let service = NodeService::new(Driver::open()?, gateway, std::path::absolute(gateway_socket)?);
            spawn_mapper(EndedTokenPolicy::Fail);
            router.add_service(NodeServer::new(service))
        }
        Service::Mapper => {
            spawn_mapper(EndedTokenPolicy::Wait);
            termination.recv().await;
            return Ok(());
        }
    };
    let socket_path = Path::new(endpoint.strip_prefix("unix://").unwrap_or(&endpoint));
    let listener = bind_socket(socket_path).with_context(|| format!("cannot listen on endpoint={socket_path:?}"))?;
    tracing::info!(?socket_path, "listening");
    let connections =
        futures::stream::poll_fn(|context| listener.poll_accept(context).map_ok(|(stream, _)| stream).map(Some));
    Ok(router.serve_with_incoming_shutdown(connections, async { _ = termination.recv().await }).await?)
}

fn spawn_mapper(policy: EndedTokenPolicy) {
    std::thread::spawn(move || {
        let result = tervol_device::run_mapper(policy);
        tracing::error!(?result, "cannot reconnect devices");
        std::process::exit(1)
    });
}

fn create_api_client(credentials_path: &Path, addresses: Vec<String>, state_directory: PathBuf) -> Result<ApiClient> {
    for address in &addresses {
        ensure!(tervol_transport::is_address_valid(address), "controller address={address:?} is not host:port");
    }
    ensure!(state_directory.is_dir(), "state_directory={state_directory:?} is not a directory");
    let credentials = Credentials::load(credentials_path)?;
    credentials.check_certificate(&credentials.get_certificate())?;
    let info_file = ClusterInfoFile::new(state_directory.clone(), credentials.get_identity(), &addresses);
    let store = RevocationStore::open(credentials.clone(), state_directory);
    Ok(ApiClient::new(&credentials, addresses)?.with_revocation_store(store).with_cluster_info_file(info_file))
}

/// Replaces the socket of an earlier process. Only this user may connect, because calls are not authenticated.
fn bind_socket(path: &Path) -> Result<UnixListener> {
    ensure!(std::os::unix::net::UnixStream::connect(path).is_err(), "another process serves it");
    if path.symlink_metadata().is_ok_and(|metadata| metadata.file_type().is_socket()) {
        std::fs::remove_file(path)?;
    }
    let socket = tokio::net::UnixSocket::new_stream()?;
    socket.bind(path)?;
    rustix::fs::chmod(path, 0o600.into())?;
    Ok(socket.listen(1024)?)
}
