//! Networks on loopback sockets, polled together by the test's task.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use tervol_protocol::*;
use tervol_transport::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct TestNode {
    id: NodeId,
    network: Network,
    events: Vec<NetworkEvent>,
}

impl TestNode {
    async fn start(authority: &CertificateAuthority, name: &str, role: Role, controllers: &[&TestNode]) -> Self {
        let identity = Identity::new(name, role);
        let options = NetworkOptions {
            credentials: authority.issue_credentials(&identity, &[]).unwrap(),
            listen_address: Some(([127, 0, 0, 1], 0).into()),
            source_ip: None,
            controller_addresses: controllers.iter().map(|controller| controller.get_address()).collect(),
            failure_timeout: Duration::from_secs(1),
        };
        Self { id: identity.get_node_id().unwrap(), network: Network::start(options).await.unwrap(), events: vec![] }
    }

    fn get_address(&self) -> String {
        self.network.get_local_address().unwrap().to_string()
    }

    fn send_to(&mut self, peer: &TestNode, lane: Lane, message: Message) {
        self.network.set_address(peer.id, peer.get_address());
        self.network.send(peer.id, lane, message);
    }

    fn has_received(&self, source: NodeId, message: Message) -> bool {
        self.events.contains(&NetworkEvent::Message { source, message })
    }
}

/// Polls only `nodes`; any other node behaves as if its event loop were paused.
async fn run_until<const N: usize>(mut nodes: [&mut TestNode; N], is_done: impl Fn(&[&mut TestNode; N]) -> bool) {
    let polling = poll_fn(|context| {
        for node in &mut nodes {
            while node.network.poll_events(context, &mut node.events).is_ready() {}
        }
        if is_done(&nodes) { Poll::Ready(()) } else { Poll::Pending }
    });
    tokio::time::timeout(TEST_TIMEOUT, polling).await.expect("the condition was not met within TEST_TIMEOUT");
}

fn build_chunk(sequence: u64, size_bytes: usize) -> Message {
    let data: Vec<u8> = (0..size_bytes).map(|index| (index as u64 % 251 + sequence) as u8).collect();
    let versions = BlockVersions { runs: vec![], payload: Payload::new(data.into()) };
    let body = PrimaryMessage::BaseChunk { sequence, versions };
    Message::Primary(Fenced { volume_id: VolumeId(1), replica_id: ReplicaId(2), session: Session::default(), body })
}

fn build_control_request(volume_id: u64) -> Message {
    Message::ControlRequest(Box::new(ControlRequest::GetVolume { volume_id: VolumeId(volume_id) }))
}

async fn start_servers() -> (CertificateAuthority, TestNode, TestNode) {
    let authority = CertificateAuthority::generate().unwrap();
    let first = TestNode::start(&authority, "first", Role::Server, &[]).await;
    let second = TestNode::start(&authority, "second", Role::Server, &[]).await;
    (authority, first, second)
}

#[tokio::test]
async fn preserve_order_after_simultaneous_dials() {
    for lane in [Lane::Foreground, Lane::Log, Lane::Base] {
        let (_, mut first, mut second) = start_servers().await;
        let messages: Vec<_> = (0..200).map(|sequence| build_chunk(sequence, 1 << (sequence % 22))).collect();
        for (index, batch) in messages.chunks(50).enumerate() {
            for message in batch {
                first.send_to(&second, lane, message.clone());
                second.send_to(&first, lane, message.clone());
            }
            let is_done = |nodes: &[&mut TestNode; 2]| nodes.iter().all(|node| node.events.len() >= 50 * (index + 1));
            run_until([&mut first, &mut second], is_done).await;
        }
        for (node, source) in [(&first, second.id), (&second, first.id)] {
            let expected = messages.iter().map(|message| NetworkEvent::Message { source, message: message.clone() });
            assert!(node.events.iter().cloned().eq(expected), "lane={lane:?}");
        }
    }
}

#[tokio::test]
async fn deliver_foreground_message_ahead_of_bulk_backlog() {
    let (_, mut first, mut second) = start_servers().await;
    first.send_to(&second, Lane::Foreground, build_chunk(0, 0));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() == 1).await;
    (0..16).for_each(|sequence| first.send_to(&second, Lane::Base, build_chunk(sequence, 4 << 20)));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() == 2).await;
    first.send_to(&second, Lane::Foreground, build_chunk(99, 0));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() >= 3).await;
    assert!(second.events[2] == NetworkEvent::Message { source: first.id, message: build_chunk(99, 0) });
}

#[tokio::test]
async fn reply_on_inbound_connection_and_report_reset_and_refusal() {
    let (_, mut first, mut second) = start_servers().await;
    first.send_to(&second, Lane::Foreground, build_chunk(1, 10));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() == 1).await;
    second.network.send(first.id, Lane::Foreground, build_chunk(2, 10));
    run_until([&mut first, &mut second], |[first, second]| first.has_received(second.id, build_chunk(2, 10))).await;

    let peer = second.id;
    drop(second);
    run_until([&mut first], |[first]| first.events.len() == 2).await;
    first.network.send(peer, Lane::Foreground, build_chunk(3, 10));
    run_until([&mut first], |[first]| first.events.len() == 3).await;
    assert_eq!(first.events[1..], [NetworkEvent::Disconnect { peer }, NetworkEvent::Disconnect { peer }]);
}

#[tokio::test]
async fn supersede_connection_of_restarted_peer() {
    let (authority, mut first, mut second) = start_servers().await;
    first.send_to(&second, Lane::Foreground, build_chunk(1, 10));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() == 1).await;
    let mut restarted = TestNode::start(&authority, "second", Role::Server, &[]).await;
    restarted.send_to(&first, Lane::Foreground, build_chunk(2, 10));
    run_until([&mut first, &mut restarted], |[first, _]| first.events.len() == 2).await;
    assert_eq!(first.events[0], NetworkEvent::Disconnect { peer: second.id });
    first.network.send(second.id, Lane::Foreground, build_chunk(3, 10));
    run_until([&mut first, &mut restarted], |[first, peer]| peer.has_received(first.id, build_chunk(3, 10))).await;
}

#[tokio::test]
async fn refuse_wrong_name_authority_and_message_kind() {
    let (authority, mut first, mut second) = start_servers().await;
    let third_id = NodeId::Server(ServerId::from_name("third"));
    first.network.set_address(third_id, second.get_address());
    first.network.send(third_id, Lane::Foreground, build_chunk(1, 10));
    run_until([&mut first, &mut second], |[first, _]| !first.events.is_empty()).await;
    assert_eq!(first.events, [NetworkEvent::Disconnect { peer: third_id }]);

    let (_, mut foreign, _) = start_servers().await;
    foreign.send_to(&second, Lane::Foreground, build_chunk(1, 10));
    run_until([&mut foreign, &mut second], |[foreign, _]| !foreign.events.is_empty()).await;
    assert_eq!(foreign.events, [NetworkEvent::Disconnect { peer: second.id }]);

    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[]).await;
    gateway.send_to(&second, Lane::Foreground, build_chunk(1, 10));
    run_until([&mut gateway, &mut second], |[gateway, _]| !gateway.events.is_empty()).await;
    assert_eq!(second.events, [NetworkEvent::Disconnect { peer: gateway.id }]);
}

#[tokio::test]
async fn issue_valid_credentials_from_reloaded_authority() {
    let (authority, mut first, _) = start_servers().await;
    let directory = tempfile::tempdir().unwrap();
    authority.save(&directory.path().join("authority.pem")).unwrap();
    let reloaded = CertificateAuthority::load(&directory.path().join("authority.pem")).unwrap();
    let mut third = TestNode::start(&reloaded, "third", Role::Server, &[]).await;
    first.send_to(&third, Lane::Foreground, build_chunk(1, 10));
    run_until([&mut first, &mut third], |[first, third]| third.has_received(first.id, build_chunk(1, 10))).await;
}

#[tokio::test]
async fn close_link_on_queue_overflow() {
    let (_, mut first, mut second) = start_servers().await;
    let message = build_chunk(1, 8 << 20);
    (0..64).for_each(|_| first.send_to(&second, Lane::Foreground, message.clone()));
    first.send_to(&second, Lane::Foreground, build_chunk(2, 10));
    run_until([&mut first, &mut second], |[_, second]| !second.events.is_empty()).await;
    assert_eq!(first.events, [NetworkEvent::Disconnect { peer: second.id }]);
    assert!(second.events == [NetworkEvent::Message { source: first.id, message: build_chunk(2, 10) }]);
}

#[tokio::test]
async fn follow_leader_when_deposed_or_silent() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut first = TestNode::start(&authority, "first", Role::Controller, &[]).await;
    let mut second = TestNode::start(&authority, "second", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&first, &second]).await;
    let source = gateway.id;

    second.network.set_leader_term(Some(1));
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
    run_until([&mut gateway, &mut first, &mut second], |nodes| nodes[2].has_received(source, build_control_request(1)))
        .await;
    assert_eq!(first.events, []);

    second.network.set_leader_term(None);
    first.network.set_leader_term(Some(2));
    run_until([&mut gateway, &mut second], |[gateway, _]| gateway.events.len() == 1).await;
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(2));
    run_until([&mut gateway, &mut first], |[_, first]| first.has_received(source, build_control_request(2))).await;

    // `first` keeps its connection open but does not know that it is deposed.
    second.network.set_leader_term(Some(3));
    run_until([&mut gateway, &mut second], |[gateway, _]| gateway.events.len() == 2).await;
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(3));
    run_until([&mut gateway, &mut second], |[_, second]| second.has_received(source, build_control_request(3))).await;

    // The gateway dials `first` again, and refuses it because of its term. Each refusal is a disconnect on `first`.
    first.events.clear();
    run_until([&mut gateway, &mut first], |[_, first]| first.events.len() >= 3).await;
    assert_eq!(gateway.events.len(), 2);
}

#[tokio::test]
async fn dial_from_own_ip() {
    let authority = CertificateAuthority::generate().unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = NetworkOptions {
        credentials: authority.issue_credentials(&Identity::new("first", Role::Server), &[]).unwrap(),
        listen_address: Some(([127, 0, 0, 9], 0).into()),
        source_ip: None,
        controller_addresses: vec![listener.local_addr().unwrap().to_string()],
        failure_timeout: Duration::from_secs(1),
    };
    let mut network = Network::start(options).await.unwrap();
    network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
    assert_eq!(listener.accept().await.unwrap().1.ip().to_string(), "127.0.0.9");
}

#[tokio::test]
async fn serve_only_numbers_as_metrics() {
    let free_port = std::net::TcpListener::bind("127.0.0.10:0").unwrap().local_addr().unwrap().port();
    let address = SocketAddr::from(([127, 0, 0, 10], free_port));
    let mut endpoint = MetricsEndpoint::start(Some(address), "node").await.unwrap();
    let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
    client.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    let counters = serde_json::json!({"disk_flushes": 3, "name": "db"});
    endpoint.receive_scrape().await.send_metrics(&counters, &());
    let mut response = String::new();
    client.read_to_string(&mut response).await.unwrap();
    let expected = "\n# TYPE node_disk_flushes_total counter\nnode_disk_flushes_total 3\n";
    assert!(!response.contains("node_name"), "{response}");
    assert!(response.ends_with(expected), "{response}");
}

#[tokio::test]
async fn preserve_order_between_the_node_and_its_send_threads() {
    let (_, mut first, mut second) = start_servers().await;
    first.network.enable_send_threads(Some(2));
    second.network.enable_send_threads(Some(2));
    let mut expected = Vec::new();
    for sequence in 0..300 {
        // Large messages go to a thread. The small ones that follow join it or, once it is done, are sent directly.
        let message = build_chunk(sequence, if sequence % 7 < 2 { 900_000 } else { sequence as usize * 100 });
        first.send_to(&second, Lane::Foreground, message.clone());
        first.network.flush();
        expected.push(NetworkEvent::Message { source: first.id, message });
        if sequence % 5 == 4 {
            run_until([&mut first, &mut second], |[_, second]| second.events.len() == expected.len()).await;
        }
    }
    assert!(second.events == expected, "the messages differ from those sent");
}

#[tokio::test]
async fn deliver_a_prefix_and_a_disconnect_when_the_sender_closes_during_large_frames() {
    let (_, mut first, mut second) = start_servers().await;
    first.network.enable_send_threads(Some(4));
    second.network.enable_send_threads(Some(4));
    let (source, messages) = (first.id, Vec::from_iter((0..40).map(|sequence| build_chunk(sequence, 2 << 20))));
    messages.iter().for_each(|message| first.send_to(&second, Lane::Foreground, message.clone()));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() >= 3).await;
    drop(first);
    let disconnect = NetworkEvent::Disconnect { peer: source };
    run_until([&mut second], |[second]| second.events.last() == Some(&disconnect)).await;
    second.events.pop();
    let expected = messages.into_iter().map(|message| NetworkEvent::Message { source, message });
    assert!(expected.take(second.events.len()).eq(second.events), "the messages are no prefix of those sent");
}
