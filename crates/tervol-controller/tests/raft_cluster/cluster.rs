//! Starts, stops and reaches the controllers.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tempfile::TempDir;
use tervol_api::client::{ApiClient, ClientError};
use tervol_api::{ApiError, ControllerStatus, RebuildLimits};
use tervol_controller::ControllerOptions;
use tervol_controller::runtime::{self, RuntimeConfig};
use tervol_transport::{CertificateAuthority, Credentials, Identity, Network, NetworkOptions, Role};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

use crate::mock_server::run_mock_server;

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const NAMES: [&str; 3] = ["controller-1", "controller-2", "controller-3"];

pub struct Cluster {
    pub authority: CertificateAuthority,
    pub configs: BTreeMap<String, RuntimeConfig>,
    pub running: BTreeMap<String, (oneshot::Sender<()>, JoinHandle<()>)>,
    _directory: TempDir,
}

/// Each listener gets a loopback IP of its own, so no other socket takes its port while it is stopped.
pub fn allocate_address() -> SocketAddr {
    static LAST_OCTET: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    let ip = Ipv4Addr::new(127, high | 0x80, low, LAST_OCTET.fetch_add(1, Ordering::Relaxed));
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

impl Cluster {
    pub fn start() -> Self {
        let mut cluster = Self::create_stopped();
        NAMES.into_iter().for_each(|name| cluster.start_controller(name));
        cluster
    }

    /// Gives a stopped controller its directory from the archive of a released version.
    pub fn extract_fixture(&self, name: &str, fixture_name: &str) {
        let archive_path = format!("../../verification/tervol-harness/tests/fixtures/{fixture_name}.tar.gz");
        let mut tar = std::process::Command::new("tar");
        tar.args(["--extract", "--strip-components=1", "--file", &archive_path, "--directory"]);
        tar.arg(self.get_directory(name).parent().unwrap()).arg(format!("data/{name}"));
        assert!(tar.status().unwrap().success());
    }

    pub async fn extract_converted_fixture(&self, name: &str, fixture_name: &str) {
        self.extract_fixture(name, fixture_name);
        assert!(tervol_controller::runtime::convert_directory(self.get_directory(name)).await.unwrap());
    }

    pub fn create_stopped() -> Self {
        let (directory, authority) = (TempDir::new().unwrap(), CertificateAuthority::generate().unwrap());
        let addresses = BTreeMap::from(NAMES.map(|name| (name.to_owned(), allocate_address())));
        let build_config = |name: &str| RuntimeConfig {
            has_volume_metrics: false,
            options: ControllerOptions { failure_timeout: FAILURE_TIMEOUT, ..ControllerOptions::default() },
            credentials: authority.issue_credentials(&Identity::new(name, Role::Controller), &[]).unwrap(),
            data_directory: directory.path().join(name),
            listen_address: allocate_address(),
            api_listen_address: addresses[name],
            metrics_address: None,
            members: addresses.iter().map(|(name, address)| (name.clone(), address.to_string())).collect(),
        };
        let configs = NAMES.map(|name| (name.to_owned(), build_config(name))).into();
        Self { authority, configs, running: BTreeMap::new(), _directory: directory }
    }

    /// Configures a further controller, which no other configuration lists.
    pub fn add_config(&mut self, name: &str) {
        let mut config = RuntimeConfig {
            credentials: self.issue_credentials(name, Role::Controller),
            data_directory: self.get_directory(NAMES[0]).with_file_name(name),
            listen_address: allocate_address(),
            api_listen_address: allocate_address(),
            ..self.configs[NAMES[0]].clone()
        };
        config.members.insert(name.into(), config.api_listen_address.to_string());
        self.configs.insert(name.into(), config);
    }

    pub fn start_controller(&mut self, name: &str) {
        let config = self.configs[name].clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(runtime::run(config, async { stop_receiver.await.unwrap_or_default() })).unwrap();
        });
        self.running.insert(name.to_owned(), (stop_sender, thread));
    }

    pub fn stop_controller(&mut self, name: &str) {
        let (stop_sender, thread) = self.running.remove(name).unwrap();
        drop(stop_sender);
        thread.join().unwrap();
        // A shutdown abandons a slow flush, which then holds the database's lock until it ends or its process exits.
        let (path, deadline) = (self.get_directory(name).join("controller.redb"), Instant::now() + TEST_TIMEOUT);
        while let Err(redb::DatabaseError::DatabaseAlreadyOpen) = redb::ReadOnlyDatabase::open(&path) {
            assert!(Instant::now() < deadline, "path={path:?} is still open");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn get_directory(&self, name: &str) -> &PathBuf {
        &self.configs[name].data_directory
    }

    /// The controller must be stopped.
    pub fn read_database(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.get_directory(name).join("controller.redb")).unwrap()
    }

    pub fn restore_database(&self, name: &str, content: &[u8]) {
        std::fs::write(self.get_directory(name).join("controller.redb"), content).unwrap();
    }

    pub fn issue_credentials(&self, name: &str, role: Role) -> Credentials {
        self.authority.issue_credentials(&Identity::new(name, role), &[]).unwrap()
    }

    pub fn build_client(&self, credentials: &Credentials) -> ApiClient {
        let addresses = self.configs.values().map(|config| config.api_listen_address.to_string()).collect();
        ApiClient::new(credentials, addresses).unwrap().with_leader_timeout(TEST_TIMEOUT)
    }

    pub fn build_admin_client(&self) -> ApiClient {
        self.build_client(&self.issue_credentials("admin", Role::Admin))
    }

    pub async fn start_network(&self, name: &str, role: Role) -> Network {
        let options = NetworkOptions {
            credentials: self.issue_credentials(name, role),
            listen_address: None,
            source_ip: None,
            controller_addresses: self.configs.values().map(|config| config.listen_address.to_string()).collect(),
            failure_timeout: FAILURE_TIMEOUT,
        };
        Network::start(options).await.unwrap()
    }

    pub async fn start_server(&self, name: &'static str) -> AbortHandle {
        tokio::spawn(run_mock_server(name, self.start_network(name, Role::Server).await)).abort_handle()
    }

    pub async fn start_servers(&self, client: &ApiClient) -> Vec<AbortHandle> {
        let servers = join_all(["server-1", "server-2", "server-3"].map(|name| self.start_server(name))).await;
        wait_until(async || client.get_status().await.unwrap().online_server_count == 3).await;
        servers
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (stop_sender, thread) in std::mem::take(&mut self.running).into_values() {
            drop(stop_sender);
            assert!(thread.join().is_ok() || std::thread::panicking(), "a controller failed");
        }
    }
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let started_at = Instant::now();
    while !condition().await {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "the condition is false after timeout={TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn wait_for_all_members(client: &ApiClient) {
    let is_ready = |member: &ControllerStatus| member.is_reachable && member.is_caught_up;
    wait_until(async || client.get_status().await.unwrap().controllers.iter().all(is_ready)).await;
}

pub async fn check_no_leader(client: &ApiClient, duration: Duration) {
    let result = client.clone().with_leader_timeout(duration).get_rebuild_limits().await;
    assert!(matches!(result, Err(ClientError::NoLeader { .. })), "result={result:?}");
}

pub fn build_limits(source_slots: u32) -> RebuildLimits {
    RebuildLimits { source_slots: Some(source_slots), target_slots: None, ..RebuildLimits::default() }
}

pub fn unwrap_api_error<T: std::fmt::Debug>(result: Result<T, ClientError>) -> ApiError {
    match result {
        Err(ClientError::Api(error)) => error,
        other => panic!("expected an API error, got {other:?}"),
    }
}
