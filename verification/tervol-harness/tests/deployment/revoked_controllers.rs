//! A client refuses a revoked controller that answers as the leader, although it has stored no revocation.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use anyhow::{Result, ensure};
use tervol_api::client::ApiClient;
use tervol_harness::process::run_command;
use tervol_harness::{LocalCluster, wait_until};
use tervol_transport::rustls::{ServerConfig, ServerConnection, StreamOwned};
use tervol_transport::{RevocationStore, Role};

use crate::support::*;

/// Answers each request with an empty list, which states that there is no grant and no revocation.
fn answer_requests(socket: TcpStream, config: Arc<ServerConfig>) -> Result<()> {
    let mut stream = BufReader::new(StreamOwned::new(ServerConnection::new(config)?, socket));
    loop {
        let mut line = String::new();
        ensure!(stream.read_line(&mut line)? > 0, "the client has closed the connection");
        if line == "\r\n" {
            stream.get_mut().write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n[]")?;
            stream.get_mut().flush()?;
        }
    }
}

/// Replaces a follower by a mock with its credentials. Returns its name, and all API addresses, of which the mock's is the first.
fn start_false_leader(cluster: &LocalCluster) -> Result<(&'static str, Vec<String>)> {
    wait_for_controllers(cluster)?;
    let follower = if find_leader(cluster)? == "controller-1" { "controller-2" } else { "controller-1" };
    cluster.kill_node(follower)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut addresses = vec![listener.local_addr()?.to_string()];
    for name in cluster.list_node_names("controller")?.iter().filter(|name| *name != follower) {
        addresses.push(format!("{}:{API_PORT}", cluster.get_node(name)?.ip));
    }
    let config = Arc::new(load_credentials(cluster, follower)?.build_server_config());
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let config = config.clone();
            std::thread::spawn(move || answer_requests(socket, config));
        }
    });
    Ok((follower, addresses))
}

fn revoke_controller(cluster: &LocalCluster, name: &str) -> Result<String> {
    wait_until(TIMEOUT, || run_line(cluster, &format!("credentials revoke {name} --role controller")))
}

#[test]
fn refuse_revoked_controller_in_client_that_has_not_reached_the_leader() -> Result<()> {
    let cluster = start_cluster()?;
    let (follower, addresses) = start_false_leader(&cluster)?;
    let list_grants = |name: &str, addresses: &[String]| {
        // These credentials have no stored revocations.
        issue_credentials(&cluster, name, Role::Admin)?;
        let mut command = cluster.create_tervol_command();
        command.env("TERVOL_CLIENT_CREDENTIALS", locate_credentials(&cluster, name));
        run_command(command.env("TERVOL_CLIENT_CONTROLLERS", format!("{addresses:?}")).args(["grant", "list"]))
    };
    ensure!(!list_grants("alice", &addresses)?.contains("gateway-1"), "the mock does not pass for the leader");
    revoke_controller(&cluster, follower)?;
    ensure!(list_grants("bob", &addresses)?.contains("gateway-1"), "the client trusts the revoked controller");

    // One controller suffices, although it has no quorum.
    cluster.kill_node(&find_leader(&cluster)?)?;
    assert_error(list_grants("carol", &addresses), "invalid peer certificate: Revoked");
    cluster.close();
    Ok(())
}

#[test]
fn close_open_connection_of_running_client_to_revoked_controller() -> Result<()> {
    let cluster = start_cluster()?;
    let (follower, addresses) = start_false_leader(&cluster)?;
    let credentials = issue_credentials(&cluster, "alice", Role::Admin)?;
    let store = RevocationStore::open(credentials.clone(), cluster.get_scratch_directory().into());
    let client = ApiClient::new(&credentials, addresses)?.with_revocation_store(store);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    ensure!(runtime.block_on(client.list_grants())?.is_empty(), "the mock does not pass for the leader");
    revoke_controller(&cluster, follower)?;
    // The client reuses its last check for this time.
    std::thread::sleep(std::time::Duration::from_secs(1));
    ensure!(!runtime.block_on(client.list_grants())?.is_empty(), "the client trusts the revoked controller");
    cluster.close();
    Ok(())
}
