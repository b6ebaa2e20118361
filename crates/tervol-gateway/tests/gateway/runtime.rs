//! The whole gateway: NBD on one side, and TLS connections to the mock cluster on the other.

use std::sync::{Arc, Mutex};

use rand::prelude::*;
use tervol_gateway::GatewayOptions;
use tervol_gateway::runtime::{RuntimeConfig, Shards, run};
use tervol_nbd::client::{ClientError, NbdClient};
use tervol_protocol::{BootId, Lane, NodeId};
use tervol_transport::{CertificateAuthority, Identity, Network, NetworkEvent, NetworkOptions, Role};
use tokio::sync::oneshot;

use crate::mock_cluster::{MockCluster, get_server};
use crate::scenario::FAILURE_TIMEOUT;

pub async fn start_network(
    authority: &CertificateAuthority,
    name: &str,
    role: Role,
    controller: Option<&Network>,
) -> Network {
    let options = NetworkOptions {
        credentials: authority.issue_credentials(&Identity::new(name, role), &[]).unwrap(),
        listen_address: (role != Role::Gateway).then(|| "127.0.0.1:0".parse().unwrap()),
        source_ip: None,
        controller_addresses: controller.into_iter().map(get_address).collect(),
        failure_timeout: FAILURE_TIMEOUT * 5,
    };
    let mut network = Network::start(options).await.unwrap();
    network.set_leader_term(Some(1));
    if role == Role::Server {
        network.set_cluster_id(Default::default());
    }
    network
}

pub fn get_address(network: &Network) -> String {
    network.get_local_address().unwrap().to_string()
}

pub async fn serve_node(node_id: NodeId, mut network: Network, cluster: Arc<Mutex<MockCluster>>) {
    let mut events = Vec::new();
    loop {
        network.receive_events(&mut events).await;
        for event in events.drain(..) {
            if let NetworkEvent::Message { source, message } = event
                && let Some(reply) = cluster.lock().unwrap().handle_message(node_id, message)
            {
                network.send(source, Lane::Foreground, reply);
            }
        }
    }
}

pub fn build_runtime_config(socket_path: &std::path::Path) -> RuntimeConfig {
    let options = GatewayOptions {
        name: "gateway".to_owned(),
        boot_id: BootId(1),
        instance: Default::default(),
        failure_timeout: FAILURE_TIMEOUT * 5,
        batch_interval: Default::default(),
    };
    RuntimeConfig {
        has_volume_metrics: false,
        options,
        socket_path: socket_path.to_owned(),
        shard_count: 3,
        polling: Default::default(),
        has_group_access: false,
        is_user_isolated: false,
        metrics_address: None,
        request_memory_bytes: 512 << 20,
        tls: None,
        is_tls_closed_by_reload: false,
    }
}

#[tokio::test]
async fn nbd_client_survives_a_failover_and_gets_eio_once_fenced() {
    let authority = CertificateAuthority::generate().unwrap();
    let controller = start_network(&authority, "controller", Role::Controller, None).await;
    let old_primary = start_network(&authority, "server-0", Role::Server, None).await;
    let new_primary = start_network(&authority, "server-1", Role::Server, None).await;
    let network = start_network(&authority, "gateway", Role::Gateway, Some(&controller)).await;
    let mut cluster = MockCluster::new(&get_address(&old_primary));
    cluster.config.members[1].location.address = get_address(&new_primary);
    let cluster = Arc::new(Mutex::new(cluster));
    tokio::spawn(serve_node(NodeId::Controller, controller, cluster.clone()));
    let old_primary = tokio::spawn(serve_node(get_server(0), old_primary, cluster.clone()));
    tokio::spawn(serve_node(get_server(1), new_primary, cluster.clone()));

    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("nbd.sock");
    let config = build_runtime_config(&socket_path);
    let shards = Shards::start(&config).await.unwrap();
    let (shutdown_sender, shutdown) = oneshot::channel();
    let gateway = tokio::spawn(run(config, None, network, shards.clone(), async { shutdown.await.unwrap() }));
    while !socket_path.exists() && !gateway.is_finished() {
        tokio::task::yield_now().await;
    }

    let (uri, client_cluster) = (tervol_nbd::format_export_uri(&socket_path, "db"), cluster.clone());
    let run_client = move || {
        let mut data = vec![0; 32 << 20];
        StdRng::seed_from_u64(1).fill_bytes(&mut data);
        let offset = (5 << 30) + 511;
        let mut client = NbdClient::connect(&uri).unwrap();
        client.write_at(offset, &data).unwrap();

        old_primary.abort();
        client_cluster.lock().unwrap().elect_primary(Some(1));
        assert!(client.read_at(offset, 32 << 20).unwrap() == data);

        client_cluster.lock().unwrap().attach_gateway("other");
        assert!(matches!(client.write_at(0, &[1]), Err(ClientError::RequestFailed { error_code: 5 })));
        assert!(NbdClient::connect(&uri).is_err());
        client_cluster.lock().unwrap().config.attachment = None;
        NbdClient::connect(&uri).unwrap()
    };
    let _open_client = tokio::task::spawn_blocking(run_client).await.unwrap();

    assert!(cluster.lock().unwrap().config.attachment.is_some());
    shutdown_sender.send(()).unwrap();
    gateway.await.unwrap().unwrap();
    assert!(cluster.lock().unwrap().config.attachment.is_some(), "the open client may reconnect after a restart");
    assert!(!socket_path.exists());
    assert_eq!((shards.sum_counters().read_bytes, shards.sum_counters().fenced_attachments), (32 << 20, 1));
}

#[tokio::test]
async fn confirm_size_for_client_that_joins_pending_attach() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut controller = start_network(&authority, "controller", Role::Controller, None).await;
    let primary = start_network(&authority, "server-0", Role::Server, None).await;
    let network = start_network(&authority, "gateway", Role::Gateway, Some(&controller)).await;
    let cluster = Arc::new(Mutex::new(MockCluster::new(&get_address(&primary))));
    tokio::spawn(serve_node(get_server(0), primary, cluster.clone()));
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("nbd.sock");
    let config = build_runtime_config(&socket_path);
    let shards = Shards::start(&config).await.unwrap();
    let gateway = tokio::spawn(run(config, None, network, shards, std::future::pending()));
    while !socket_path.exists() && !gateway.is_finished() {
        tokio::task::yield_now().await;
    }
    let start_client = || {
        let uri = tervol_nbd::format_export_uri(&socket_path, "db");
        tokio::task::spawn_blocking(move || NbdClient::connect(&uri).unwrap())
    };

    let _first_client = start_client();
    let mut delayed_replies = Vec::new();
    while cluster.lock().unwrap().config.attachment.is_none() {
        let mut events = Vec::new();
        controller.receive_events(&mut events).await;
        for event in events {
            let NetworkEvent::Message { source, message } = event else { continue };
            let mut cluster = cluster.lock().unwrap();
            let Some(reply) = cluster.handle_message(NodeId::Controller, message) else { continue };
            // The gateway may request a listing before the attachment.
            if cluster.config.attachment.is_none() {
                controller.send(source, Lane::Foreground, reply);
            } else {
                delayed_replies.push((source, reply));
            }
        }
    }
    cluster.lock().unwrap().config.size_bytes += 4096;
    let second_client = start_client();
    // A client that is later than this passes too.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    for (destination, reply) in delayed_replies {
        controller.send(destination, Lane::Foreground, reply);
    }
    tokio::spawn(serve_node(NodeId::Controller, controller, cluster.clone()));
    let size_bytes = second_client.await.unwrap().get_size_bytes();
    assert_eq!(size_bytes, cluster.lock().unwrap().config.size_bytes);
}
