//! The whole gateway, with writers that the controller has not recorded. The test's process predates the gateway, like a
//! client of version 0.1.0, and each `qemu-io` does not.

use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tervol_gateway::runtime::{Shards, run};
use tervol_nbd::client::NbdClient;
use tervol_protocol::{BootId, NodeId, Writer, WriterRecord};
use tervol_transport::{CertificateAuthority, Role};
use tokio::runtime::Runtime;

use crate::mock_cluster::{MockCluster, get_server};
use crate::runtime::{build_runtime_config, get_address, serve_node, start_network};
use crate::scenario::FAILURE_TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

struct Fixture {
    _runtime: Runtime,
    cluster: Arc<Mutex<MockCluster>>,
    uri: String,
}

impl Fixture {
    /// The controller's record has the writer of version 0.1.0, and never changes.
    fn start(directory: &Path) -> Self {
        // Start times have a resolution of 10 ms.
        std::thread::sleep(Duration::from_millis(20));
        let socket_path = directory.join("nbd.sock");
        let runtime = Runtime::new().unwrap();
        let cluster = runtime.block_on(async {
            let authority = CertificateAuthority::generate().unwrap();
            let controller = start_network(&authority, "controller", Role::Controller, None).await;
            let primary = start_network(&authority, "server-0", Role::Server, None).await;
            let network = start_network(&authority, "gateway", Role::Gateway, Some(&controller)).await;
            let mut cluster = MockCluster::new(&get_address(&primary));
            cluster.config.writer = Some(WriterRecord { writers: vec![Writer::UNRECORDED], boot_id: BootId(0) });
            let cluster = Arc::new(Mutex::new(cluster));
            tokio::spawn(serve_node(NodeId::Controller, controller, cluster.clone()));
            tokio::spawn(serve_node(get_server(0), primary, cluster.clone()));
            let mut config = build_runtime_config(&socket_path);
            config.options.failure_timeout = FAILURE_TIMEOUT;
            let shards = Shards::start(&config).await.unwrap();
            let gateway = tokio::spawn(run(config, None, network, shards, std::future::pending()));
            while tokio::net::UnixStream::connect(&socket_path).await.is_err() && !gateway.is_finished() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            cluster
        });
        Self { _runtime: runtime, cluster, uri: tervol_nbd::format_export_uri(&socket_path, "db") }
    }

    fn start_later_writer(&self) -> Child {
        let arguments = ["-f", "raw", &self.uri, "-c", "write -P 2 0 4k"];
        Command::new("qemu-io").args(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    fn read_first_byte(&self) -> u8 {
        self.cluster.lock().unwrap().get_block(0)[0]
    }
}

#[test]
fn prefer_client_from_before_upgrade_to_later_process() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path());
    let mut later_writer = fixture.start_later_writer();
    while fixture.cluster.lock().unwrap().config.attachment.is_none() && later_writer.try_wait().unwrap().is_none() {
        std::thread::sleep(POLL_INTERVAL);
    }
    // Lets a gateway that does not wait admit the later process.
    std::thread::sleep(Duration::from_millis(300));
    let mut client = NbdClient::connect(&fixture.uri).unwrap();
    assert!(!later_writer.wait().unwrap().success());
    client.write_at(0, &[1; 4096]).unwrap();
    assert_eq!(fixture.read_first_byte(), 1);
}

#[test]
fn fence_client_from_before_upgrade_once_later_process_has_written() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path());
    // Keeps the attachment, because the mock controller would give the next one the same record.
    let _reader = NbdClient::connect(&fixture.uri.replace("/db?", "/db+read-only?")).unwrap();
    assert!(fixture.start_later_writer().wait().unwrap().success());
    assert!(NbdClient::connect(&fixture.uri).unwrap().write_at(0, &[1; 4096]).is_err());
    assert_eq!(fixture.read_first_byte(), 2);
}

#[test]
fn fence_client_from_before_upgrade_once_another_such_client_has_written() {
    let mut command = Command::new("qemu-io");
    let mut earlier_writer = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path());
    // Keeps the attachment, because the mock controller would give the next one the same record.
    let _reader = NbdClient::connect(&fixture.uri.replace("/db?", "/db+read-only?")).unwrap();
    let commands = format!("open -o driver=raw {}\nwrite -P 3 0 4k\n", fixture.uri);
    earlier_writer.stdin.take().unwrap().write_all(commands.as_bytes()).unwrap();
    assert!(earlier_writer.wait().unwrap().success());
    let result = NbdClient::connect(&fixture.uri).unwrap().write_at(0, &[1; 4096]);
    assert_eq!((result.is_ok(), fixture.read_first_byte()), (false, 3));
    assert!(fixture.start_later_writer().wait().unwrap().success());
}

#[test]
fn refuse_writer_that_neither_file_nor_controller_records() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("nbd.sock.writers.new")).unwrap();
    let fixture = Fixture::start(directory.path());
    let error = NbdClient::connect(&fixture.uri).map(drop).unwrap_err().to_string();
    assert!(error.contains("no controller answered"), "error={error}");
}
