//! Credentials and raw connections of a test's own cluster.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_api::ClusterStatus;
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_protocol::{ControlCommand, Message};
use tervol_transport::rustls::{ClientConfig, ClientConnection, StreamOwned};
use tervol_transport::{CertificateAuthority, Credentials, Role};

pub const MIB: u64 = 1 << 20;
/// Only a cluster that makes no progress reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const NODE_PORT: u16 = 7100;
pub const API_PORT: u16 = 7101;
pub const PROTOCOL_VERSION: u32 = 8;

/// Also moves the calling thread into the cluster's network namespace.
pub fn start_cluster() -> Result<LocalCluster> {
    start_with_gateways(1)
}

pub fn start_with_gateways(gateway_count: usize) -> Result<LocalCluster> {
    start_with_nodes(3, gateway_count)
}

pub fn start_with_nodes(server_count: usize, gateway_count: usize) -> Result<LocalCluster> {
    let extra_arguments = ["--wal-size", "8MiB", "--gateways", &gateway_count.to_string()].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions { server_count, extra_arguments, ..Default::default() })?;
    cluster.get_network().enter_namespace()?;
    Ok(cluster)
}

/// Runs `tervol` in the directory of the credentials files.
pub fn run_line(cluster: &LocalCluster, arguments: &str) -> Result<String> {
    let mut command = cluster.create_tervol_command();
    command.current_dir(cluster.get_cluster_directory().join("credentials")).args(arguments.split(' '));
    Ok(run_command(&mut command)?.trim().into())
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected: &str) {
    let message = format!("{:#}", result.expect_err(expected));
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

pub fn locate_credentials(cluster: &LocalCluster, name: &str) -> PathBuf {
    cluster.get_cluster_directory().join(format!("credentials/{name}.pem"))
}

pub fn load_credentials(cluster: &LocalCluster, name: &str) -> Result<Credentials> {
    Ok(Credentials::load(&locate_credentials(cluster, name))?)
}

pub fn issue_credentials(cluster: &LocalCluster, name: &str, role: Role) -> Result<Credentials> {
    run_line(
        cluster,
        &format!("credentials issue {name} --role {role} --authority authority.pem --output {name}.pem"),
    )?;
    load_credentials(cluster, name)
}

/// Returns credentials of another authority that also trust the cluster's, so only the cluster can refuse.
pub fn issue_foreign_credentials(cluster: &LocalCluster, name: &str, role: Role) -> Result<Credentials> {
    let foreign = CertificateAuthority::generate()?;
    let own = CertificateAuthority::load_certificate(&locate_credentials(cluster, "authority"))?;
    let credentials = foreign.issue_credentials(&tervol_transport::Identity::new(name, role), &[])?;
    Ok(credentials.with_authorities(&[foreign.get_certificate().clone(), own])?)
}

/// Runs a client command with another credentials file.
pub fn run_with_credentials(cluster: &LocalCluster, credentials: &Path, arguments: &str) -> Result<String> {
    run_command(
        cluster.create_tervol_command().env("TERVOL_CLIENT_CREDENTIALS", credentials).args(arguments.split(' ')),
    )
}

pub fn find_leader(cluster: &LocalCluster) -> Result<String> {
    let status: serde_json::Value = serde_json::from_str(&run_line(cluster, "status --json")?)?;
    Ok(status["leader"].as_str().unwrap_or_default().into())
}

pub fn wait_for_controllers(cluster: &LocalCluster) -> Result<()> {
    wait_until(TIMEOUT, || {
        let status: serde_json::Value = serde_json::from_str(&run_line(cluster, "status --json")?)?;
        ensure!((0..3).all(|index| status["controllers"][index]["is_caught_up"] == true), "status={status}");
        Ok(())
    })
}

/// Returns a leader that keeps leading for 40 s without a quorum. Its followers have the default `failure_timeout`.
pub fn elect_leader_with_long_timeout(cluster: &LocalCluster) -> Result<String> {
    let restart_controller = |name: &str, failure_timeout: &str| {
        cluster.set_config_value(name, "failure_timeout", failure_timeout)?;
        cluster.restart_node(name)?;
        wait_until(TIMEOUT, || {
            let status: ClusterStatus = serde_json::from_str(&run_line(cluster, "status --json")?)?;
            let is_ready = status.controllers.iter().all(|member| member.is_reachable && member.is_caught_up);
            ensure!(is_ready, "controllers={:?} are not all caught up", status.controllers);
            Ok(())
        })
    };
    let first_leader = find_leader(cluster)?;
    let mut followers = cluster.list_node_names("controller")?;
    followers.retain(|name| *name != first_leader);
    followers.iter().try_for_each(|name| restart_controller(name, "20s"))?;
    cluster.kill_node(&first_leader)?;
    let leader = wait_until(TIMEOUT, || find_leader(cluster))?;
    cluster.start_node(&first_leader)?;
    followers.retain(|name| *name != leader);
    [&first_leader, &followers[0]].into_iter().try_for_each(|name| restart_controller(name, "1s"))?;
    find_leader(cluster)
}

pub fn show_volume(cluster: &LocalCluster, name: &str) -> Result<serde_json::Value> {
    Ok(serde_json::from_str(&run_line(cluster, &format!("volume show {name} --json"))?)?)
}

pub fn wait_until_detached(cluster: &LocalCluster, name: &str) -> Result<()> {
    wait_until(TIMEOUT, || {
        ensure!(show_volume(cluster, name)?["attachment"].is_null(), "volume {name:?} is attached");
        Ok(())
    })
}

pub fn wait_for_recorded_writer(cluster: &LocalCluster, name: &str) -> Result<()> {
    wait_until(TIMEOUT, || {
        ensure!(show_volume(cluster, name)?["attachment"]["writer"].is_string(), "volume {name:?} has no writer");
        Ok(())
    })
}

/// Returns the arguments with which `qemu-io` opens `export_name` over TLS.
pub fn build_tls_arguments(cluster: &LocalCluster, export_name: &str) -> Result<String> {
    let arguments = run_line(cluster, "volume uri db --tls --qemu")?;
    let (prefix, remainder) = arguments.split_once("export=").context("the options have no export")?;
    Ok(format!("{prefix}export={export_name}{}", remainder.trim_start_matches(|character| character != ',')))
}

/// Like [`build_tls_arguments`], for the plain name of `db` with its IDs.
pub fn build_plain_tls_arguments(cluster: &LocalCluster) -> Result<String> {
    Ok(run_line(cluster, "volume uri db --tls --qemu")?.replace("+read-only", ""))
}

/// Returns a `qemu-io` that has opened the volume `db`, reconnects by itself, and waits for commands. Over TLS, it has a new token.
pub fn start_qemu_writer(cluster: &LocalCluster, uri_options: &str) -> Result<ChildGuard> {
    let command = if uri_options.contains("--tls") { "attach" } else { "uri" };
    let mut arguments = run_line(cluster, &format!("volume {command} db {uri_options}"))?;
    // A URI has no parameter for reconnecting.
    if let Some((_, path)) = arguments.split_once("?socket=") {
        arguments = format!("--image-opts driver=raw,file.driver=nbd,file.export=db,file.path={path}");
    }
    arguments += ",file.reconnect-delay=120";
    let mut command = cluster.get_network().create_command("qemu-io");
    let mut qemu = ChildGuard::spawn(command.args(arguments.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()))?;
    // The first prompt follows the handshake.
    qemu.stdout.as_mut().context("no stdout")?.read_exact(&mut [0])?;
    wait_for_recorded_writer(cluster, "db")?;
    Ok(qemu)
}

/// Leaves 72 MiB for the requests that exceed 2 MiB.
pub fn minimize_gateway_memory(cluster: &LocalCluster) -> Result<()> {
    cluster.set_config_value("gateway-1", "memory_limit", "256MiB")?;
    cluster.signal_node("gateway-1", rustix::process::Signal::USR2)?;
    wait_for_log(cluster, "gateway-1", "graceful restart completed")
}

pub fn wait_for_log(cluster: &LocalCluster, node: &str, expected: &str) -> Result<()> {
    wait_until(TIMEOUT, || {
        let log = std::fs::read_to_string(cluster.get_cluster_directory().join(format!("logs/{node}.log")))?;
        ensure!(log.contains(expected), "the log of {node} lacks {expected:?}");
        Ok(())
    })
}

pub struct TlsClient(StreamOwned<ClientConnection, TcpStream>);

impl TlsClient {
    /// In TLS 1.3, a refusal of the client's certificate fails only the first read.
    pub fn connect(cluster: &LocalCluster, node: &str, port: u16, config: ClientConfig) -> Result<Self> {
        let socket = TcpStream::connect((cluster.get_node(node)?.ip, port))?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        Ok(Self(StreamOwned::new(ClientConnection::new(Arc::new(config), "unused".try_into()?)?, socket)))
    }

    /// Opens a foreground connection of the node protocol, and checks nothing.
    pub fn send_hello(&mut self, version: u32) -> Result<()> {
        // The body is the CBOR array of the minimum version, the incarnation and the leader term.
        let body = [[0x83, 0x1a].as_slice(), &version.to_be_bytes(), &[0, 0]].concat();
        let route_and_length = [tervol_protocol::Lane::Foreground as u8, 0, 0, body.len() as u8];
        Ok(self.0.write_all(&[b"TRVL".as_slice(), &version.to_be_bytes(), &route_and_length, &body].concat())?)
    }

    /// Returns the peer's protocol version.
    pub fn receive_hello(&mut self) -> Result<u32> {
        let mut hello = [0; 12];
        self.0.read_exact(&mut hello)?;
        self.0.read_exact(&mut vec![0; u16::from_be_bytes([hello[10], hello[11]]).into()])?;
        Ok(u32::from_be_bytes(hello[4..8].try_into()?))
    }

    pub fn open_node_connection(cluster: &LocalCluster, node: &str, config: ClientConfig) -> Result<Self> {
        let mut client = Self::connect(cluster, node, NODE_PORT, config)?;
        client.send_hello(PROTOCOL_VERSION)?;
        client.receive_hello().map(|_| client)
    }

    pub fn exchange_message(&mut self, message: &Message) -> Result<Message> {
        let frame = postcard::to_stdvec(message)?;
        self.0.write_all(&[&(frame.len() as u32).to_le_bytes(), frame.as_slice()].concat())?;
        self.receive_message()
    }

    /// Skips `ClusterInfo`, which a leader sends unrequested, and which a node's transport consumes.
    pub fn receive_message(&mut self) -> Result<Message> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut frame)?;
        match postcard::from_bytes(&frame)? {
            Message::ControlCommand(command) if matches!(*command, ControlCommand::ClusterInfo(_)) => {
                self.receive_message()
            }
            message => Ok(message),
        }
    }

    /// Returns the whole response. Each of `headers` ends with CRLF.
    pub fn send_http_request(self, method: &str, path: &str, headers: &str) -> Result<String> {
        self.send_with_body(method, path, headers, "")
    }

    pub fn send_with_body(mut self, method: &str, path: &str, headers: &str, body: &str) -> Result<String> {
        let request = format!("{method} {path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{headers}\r\n{body}");
        self.0.write_all(request.as_bytes())?;
        let mut response = String::new();
        self.0.read_to_string(&mut response)?;
        Ok(response)
    }
}

/// Fails unless the peer ended the connection. A timeout is no refusal.
#[track_caller]
pub fn assert_closed<T>(result: Result<T>, case: &str) {
    let error = result.err().unwrap_or_else(|| panic!("{case} was accepted"));
    let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
    use std::io::ErrorKind::{BrokenPipe, ConnectionReset, InvalidData, UnexpectedEof};
    assert!(matches!(kind, Some(BrokenPipe | ConnectionReset | InvalidData | UnexpectedEof)), "{case}: {error:#}");
}
