//! Networks on loopback sockets, polled together by the test's task.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tervol_protocol::*;
use tervol_transport::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct TestNode {
    id: NodeId,
    credentials: Credentials,
    network: Network,
    events: Vec<NetworkEvent>,
}

impl TestNode {
    async fn start(authority: &CertificateAuthority, name: &str, role: Role, controllers: &[&TestNode]) -> Self {
        let identity = Identity::new(name, role);
        let credentials = authority.issue_credentials(&identity, &[]).unwrap();
        let options = NetworkOptions {
            credentials: credentials.clone(),
            listen_address: Some(([127, 0, 0, 1], 0).into()),
            source_ip: None,
            controller_addresses: controllers.iter().map(|controller| controller.get_address()).collect(),
            failure_timeout: Duration::from_secs(1),
        };
        Self {
            id: identity.get_node_id().unwrap(),
            credentials,
            network: Network::start(options).await.unwrap(),
            events: vec![],
        }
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
            node.events.retain(|event| !matches!(event, NetworkEvent::PartialMessage { .. }));
        }
        if is_done(&nodes) { Poll::Ready(()) } else { Poll::Pending }
    });
    tokio::time::timeout(TEST_TIMEOUT, polling).await.expect("the condition was not met within TEST_TIMEOUT");
}

fn build_chunk(sequence: u64, size_bytes: usize) -> Message {
    let data: Vec<u8> = (0..size_bytes).map(|index| (index as u64 % 251 + sequence) as u8).collect();
    let versions = BlockVersions { runs: vec![], payload: Payload::new(data.into(), Default::default(), 0) };
    let body = PrimaryMessage::BaseChunk { sequence, versions, flow: Default::default() };
    Message::Primary(Fenced { volume_id: VolumeId(1), replica_id: ReplicaId(2), session: Session::default(), body })
}

fn move_to_volume(message: Message, volume_id: u64) -> Message {
    let Message::Primary(fenced) = message else { panic!("the message is no chunk") };
    Message::Primary(Fenced { volume_id: VolumeId(volume_id), ..fenced })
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

/// A relay closes only the dialer's end, so the acceptor learns of the loss from the next connection.
#[tokio::test]
async fn report_disconnect_when_a_server_replaces_its_connection() {
    let (_, mut dialer, mut acceptor) = start_servers().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    dialer.network.set_address(acceptor.id, listener.local_addr().unwrap().to_string());
    let (reset_sender, resets) = tokio::sync::watch::channel(());
    let address = acceptor.get_address();
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            let mut resets = resets.clone();
            resets.mark_unchanged();
            let mut outbound = tokio::net::TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => {}
                    _ = resets.changed() => {}
                }
                drop(inbound);
                std::future::pending::<()>().await;
                drop(outbound);
            });
        }
    });
    let (dialer_id, acceptor_id) = (dialer.id, acceptor.id);
    let [first, second] = [0, 1].map(|sequence| build_chunk(sequence, 0));
    dialer.network.send(acceptor_id, Lane::Foreground, first.clone());
    run_until([&mut dialer, &mut acceptor], |[_, acceptor]| acceptor.has_received(dialer_id, first.clone())).await;
    reset_sender.send(()).unwrap();
    run_until([&mut dialer], |[dialer]| dialer.events.contains(&NetworkEvent::Disconnect { peer: acceptor_id })).await;
    dialer.network.send(acceptor_id, Lane::Foreground, second.clone());
    run_until([&mut dialer, &mut acceptor], |[_, acceptor]| acceptor.has_received(dialer_id, second.clone())).await;
    let [first, second] = [first, second].map(|message| NetworkEvent::Message { source: dialer_id, message });
    assert_eq!(acceptor.events, [first, NetworkEvent::Disconnect { peer: dialer_id }, second]);
}

#[tokio::test]
async fn route_each_shard_key_to_its_shard_in_both_directions() {
    let (_, mut peer, mut server) = start_servers().await;
    let [mut even, mut odd] = [(); 2].map(|()| TestNode {
        id: server.id,
        credentials: server.credentials.clone(),
        network: Network::start_shard(server.network.add_shard()),
        events: vec![],
    });
    server.network.set_shard_owners(std::array::from_fn(|key_index| key_index % 2));
    let build_message = |key_index| {
        move_to_volume(build_chunk(0, 0), VolumeId::new(Revision(9), ShardKey::from_index(key_index).unwrap()).0)
    };
    // The shards dial for keys 0 and 1, and the peer for keys 2 and 3.
    even.send_to(&peer, Lane::Foreground, build_message(0));
    odd.send_to(&peer, Lane::Foreground, build_message(1));
    run_until([&mut peer, &mut even, &mut odd], |[peer, ..]| peer.events.len() == 2).await;
    (0..4).for_each(|key_index| peer.send_to(&server, Lane::Foreground, build_message(key_index)));
    run_until([&mut even, &mut odd, &mut peer, &mut server], |[even, odd, ..]| {
        even.events.len() + odd.events.len() == 4
    })
    .await;
    for key_index in 0..4 {
        assert!([&even, &odd][key_index % 2].has_received(peer.id, build_message(key_index)), "key_index={key_index}");
    }
    peer.send_to(&server, Lane::Control, Message::Pong);
    run_until([&mut even, &mut odd, &mut peer, &mut server], |[even, odd, peer, _]| {
        [even, odd].iter().all(|shard| shard.has_received(peer.id, Message::Pong))
    })
    .await;
    assert_eq!((peer.events.len(), server.events), (2, vec![]));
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
    assert_eq!(second.events, [NetworkEvent::Disconnect { peer: gateway.id.with_gateway_shard(Default::default()) }]);
}

#[tokio::test]
async fn keep_peer_of_dropped_authority_only_in_generation_that_has_begun() {
    let [mut old_authority, new_authority] = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
    let identity = Identity::new("guest", Role::NbdClient);
    let [current, future] = [1, 2].map(|generation| {
        old_authority.set_min_generation(generation);
        old_authority.issue_credentials(&identity, &[]).unwrap().get_certificate()
    });
    let gateway = new_authority.issue_credentials(&Identity::new("h1", Role::Gateway), &[]).unwrap();
    let min_serial = tervol_transport::compute_generation_end(0);
    gateway.merge_revocations([Revocation::new(identity.get_holder(), min_serial, 1)], 1);
    let is_closed = |peer| futures::FutureExt::now_or_never(gateway.wait_for_revocation(peer)).is_some();
    assert_eq!([&current, &future].map(is_closed), [false, true]);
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
async fn drop_only_the_messages_of_a_volume_that_overflows_its_queue() {
    let (_, mut first, mut second) = start_servers().await;
    let message = build_chunk(1, 8 << 20);
    first.send_to(&second, Lane::Foreground, move_to_volume(build_chunk(3, 10), 2));
    (0..16).for_each(|_| first.send_to(&second, Lane::Foreground, message.clone()));
    first.send_to(&second, Lane::Foreground, build_chunk(2, 10));
    run_until([&mut first, &mut second], |[_, second]| second.events.len() >= 2).await;
    assert_eq!(first.events, []);
    let expected = [move_to_volume(build_chunk(3, 10), 2), build_chunk(2, 10)];
    assert!(second.events == expected.map(|message| NetworkEvent::Message { source: first.id, message }));
}

#[tokio::test]
async fn deliver_a_light_volume_ahead_of_a_backlog_of_one_gibibyte() {
    let (_, mut first, mut second) = start_servers().await;
    let message = build_chunk(1, 8 << 20);
    (0..128).for_each(|index| first.send_to(&second, Lane::Foreground, move_to_volume(message.clone(), 2 + index / 4)));
    first.send_to(&second, Lane::Foreground, build_chunk(2, 100_000));
    run_until([&mut first, &mut second], |[_, second]| !second.events.is_empty()).await;
    assert_eq!(first.events, []);
    assert!(second.events == [NetworkEvent::Message { source: first.id, message: build_chunk(2, 100_000) }]);
}

#[tokio::test]
async fn keep_the_connection_of_a_peer_that_reads_nothing_for_two_failure_timeouts() {
    let (_, mut first, mut second) = start_servers().await;
    let message = build_chunk(1, 4 << 20);
    (0..12).for_each(|_| first.send_to(&second, Lane::Foreground, message.clone()));
    run_until([&mut first, &mut second], |[_, second]| !second.events.is_empty()).await;
    let _ = tokio::time::timeout(Duration::from_millis(2500), run_until([&mut first], |_| false)).await;
    assert_eq!(first.events, []);
    run_until([&mut first, &mut second], |[_, second]| second.events.len() == 12).await;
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
async fn show_leader_credentials_rotated_during_handshake() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    leader.network.set_leader_term(Some(1));
    // `gateway` is never polled, so its connection stays outside its table of links.
    let _ = tokio::time::timeout(Duration::from_millis(500), run_until([&mut leader], |_| false)).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("gateway.pem");
    authority.rotate_credentials(&gateway.credentials, Duration::from_secs(3600)).unwrap().save(&path).unwrap();
    gateway.credentials.reload_file(&path).unwrap();
    run_until([&mut leader], |[leader]| !leader.credentials.list_replacements().is_empty()).await;
}

#[tokio::test]
async fn refuse_peer_of_another_cluster() {
    let (authority, _, mut server) = start_servers().await;
    server.network.set_cluster_id(ClusterId(1));
    for role in [Role::Server, Role::Gateway] {
        let mut peer = TestNode::start(&authority, "peer", role, &[]).await;
        peer.network.set_cluster_id(ClusterId(2));
        peer.send_to(&server, Lane::Foreground, Message::Ping);
        run_until([&mut peer, &mut server], |[peer, server]| peer.events.len() + server.events.len() > 0).await;
        assert_eq!((peer.events, &server.events), (vec![NetworkEvent::Disconnect { peer: server.id }], &vec![]));
    }
}

#[tokio::test]
async fn accept_peer_only_while_in_its_cluster() {
    let (_, mut first, mut second) = start_servers().await;
    first.network.set_cluster_id(ClusterId(1));
    first.send_to(&second, Lane::Foreground, Message::Ping);
    let delivery = run_until([&mut first, &mut second], |[_, second]| !second.events.is_empty());
    tokio::time::timeout(Duration::from_millis(200), delivery)
        .await
        .expect_err("a server without a cluster accepted a peer");

    second.network.set_cluster_id(ClusterId(1));
    first.send_to(&second, Lane::Foreground, Message::Ping);
    run_until([&mut first, &mut second], |[first, second]| second.has_received(first.id, Message::Ping)).await;

    first.events.clear();
    second.network.set_cluster_id(ClusterId(2));
    run_until([&mut first, &mut second], |[first, _]| !first.events.is_empty()).await;
    assert_eq!(first.events, [NetworkEvent::Disconnect { peer: second.id }]);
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
async fn preserve_order_of_large_and_small_messages() {
    let (_, mut first, mut second) = start_servers().await;
    let mut expected = Vec::new();
    for sequence in 0..300 {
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

#[tokio::test]
async fn enforce_acknowledged_revocation_despite_equal_version_from_previous_cluster() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    let source = gateway.id;
    gateway.credentials.merge_revocations([], 1);
    leader.network.set_leader_term(Some(1));
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.has_received(source, build_control_request(1))).await;

    let identity = Identity::new("leaked", Role::NbdClient);
    let certificate = authority.issue_credentials(&identity, &[]).unwrap().get_certificate();
    let revocation = Revocation::new(identity.get_holder(), u64::MAX, 1);
    leader.credentials.merge_revocations([revocation], 1);
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.credentials.get_acknowledged_version(source) == 1)
        .await;
    assert!(gateway.credentials.check_certificate(&certificate).is_err());
}

#[tokio::test]
async fn keep_stored_server_revocation_that_the_leader_lacks() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    let source = gateway.id;
    let identity = Identity::new("leaked", Role::Server);
    let certificate = authority.issue_credentials(&identity, &[]).unwrap().get_certificate();
    let revocation = Revocation::new(identity.get_holder(), u64::MAX, 2);
    gateway.credentials.restore_revocations([revocation].iter());
    leader.credentials.merge_revocations([], 1);
    leader.network.set_leader_term(Some(1));
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.credentials.get_acknowledged_version(source) == 1)
        .await;
    assert!(gateway.credentials.check_certificate(&certificate).is_err());
}

#[tokio::test]
async fn enforce_acknowledged_revocation_after_connecting_with_equal_version() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    let mut server = TestNode::start(&authority, "server", Role::Server, &[&leader]).await;
    let identity = Identity::new("leaked", Role::NbdClient);
    let certificate = authority.issue_credentials(&identity, &[]).unwrap().get_certificate();
    let revocation = Revocation::new(identity.get_holder(), u64::MAX, 1);
    leader.credentials.merge_revocations([revocation], 1);
    leader.network.set_leader_term(Some(1));
    // The first node may connect before the push. The second cannot.
    for node in [&mut server, &mut gateway] {
        node.credentials.merge_revocations([], 1);
        node.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
        run_until([&mut *node, &mut leader], |[node, leader]| {
            leader.credentials.get_acknowledged_version(node.id) == 1
        })
        .await;
        assert!(node.credentials.check_certificate(&certificate).is_err());
    }
}

#[tokio::test]
async fn acknowledge_revocation_only_after_flush() {
    let (authority, directory) = (CertificateAuthority::generate().unwrap(), tempfile::tempdir().unwrap());
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    let (source, store) = (gateway.id, RevocationStore::open(gateway.credentials.clone(), directory.path().into()));
    leader.network.set_leader_term(Some(1));
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(0));
    for version in 1..=2 {
        let revocation = Revocation::new(format!("leaked-{version}.nbd-client"), u64::MAX, version);
        leader.credentials.merge_revocations([revocation], version);
        run_until([&mut gateway, &mut leader], |[gateway, _]| gateway.credentials.get_revocation_version() == version)
            .await;
    }
    // The connection is ordered, so this message follows every answer to the first revocation.
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.has_received(source, build_control_request(1))).await;
    assert_eq!(leader.credentials.get_acknowledged_version(source), 0);

    store.save_revocations().unwrap();
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.credentials.get_acknowledged_version(source) == 2)
        .await;
}

#[tokio::test]
async fn acknowledge_revocation_only_after_last_request_of_revoked_peer() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    let [revoked_peer, _other_peer] = ["leaked", "other"].map(|name| {
        let credentials = authority.issue_credentials(&Identity::new(name, Role::NbdClient), &[]).unwrap();
        gateway.credentials.register_active_peer(&credentials.get_certificate())
    });
    let source = gateway.id;
    leader.network.set_leader_term(Some(1));
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(0));
    for version in 1..=2 {
        let revocation = Revocation::new("leaked.nbd-client".into(), u64::MAX - 2 + version, version);
        leader.credentials.merge_revocations([revocation], version);
        run_until([&mut gateway, &mut leader], |[gateway, _]| gateway.credentials.get_revocation_version() == version)
            .await;
    }
    // The connection is ordered, so this message follows every answer to the first revocation.
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.has_received(source, build_control_request(1))).await;
    assert_eq!(leader.credentials.get_acknowledged_version(source), 0);

    drop(revoked_peer);
    run_until([&mut gateway, &mut leader], |[_, leader]| leader.credentials.get_acknowledged_version(source) == 2)
        .await;
}

#[tokio::test]
async fn send_to_revoked_gateway_before_closing_but_receive_nothing() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut leader = TestNode::start(&authority, "leader", Role::Controller, &[]).await;
    let mut gateway = TestNode::start(&authority, "gateway", Role::Gateway, &[&leader]).await;
    let mut server = TestNode::start(&authority, "server", Role::Server, &[&leader]).await;
    let source = gateway.id;
    leader.network.set_leader_term(Some(1));
    for node in [&mut server, &mut gateway] {
        node.network.send(NodeId::Controller, Lane::Foreground, build_control_request(1));
        run_until([node, &mut leader], |[node, leader]| leader.has_received(node.id, build_control_request(1))).await;
    }

    let revocation = Revocation::new("gateway.gateway".into(), u64::MAX, 1);
    leader.credentials.merge_revocations([revocation], 1);
    // The push to the server shows that the leader has checked its links.
    run_until([&mut server, &mut leader], |[server, _]| server.credentials.get_revocation_version() == 1).await;
    let command = ControlCommand::AttachmentList { boot_id: BootId(1), attachments: Vec::new() };
    let message = Message::ControlCommand(Box::new(command));
    leader.network.send(source, Lane::Foreground, message.clone());
    leader.network.flush();
    gateway.network.send(NodeId::Controller, Lane::Foreground, build_control_request(2));
    let disconnect = NetworkEvent::Disconnect { peer: NodeId::Controller };
    run_until([&mut gateway, &mut leader], |[gateway, _]| gateway.events.contains(&disconnect)).await;
    assert!(gateway.has_received(NodeId::Controller, message));
    assert!(!leader.has_received(source, build_control_request(2)));
}
