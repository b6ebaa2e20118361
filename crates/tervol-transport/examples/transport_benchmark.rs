//! Measures two nodes, each on its own thread, over loopback TLS:
//! `cargo run --release -p tervol-transport --example transport_benchmark`

use std::time::{Duration, Instant};

use rand::RngCore;
use tervol_protocol::*;
use tervol_transport::*;

const PHASE_DURATION: Duration = Duration::from_secs(2);

/// A lane, the payload bytes of each message, and the number of messages in flight.
type Stream = (Lane, usize, usize);

const PHASES: [&[Stream]; 5] = [
    &[(Lane::Foreground, 4 << 10, 1)],
    &[(Lane::Foreground, 4 << 10, 128)],
    &[(Lane::Base, 1 << 20, 8)],
    &[(Lane::Foreground, 4 << 10, 1), (Lane::Base, 1 << 20, 8)],
    &[(Lane::Foreground, 4 << 10, 1024), (Lane::Log, 1 << 20, 8)],
];

fn build_message(stream_index: usize, payload: Payload) -> Message {
    let versions = BlockVersions { runs: Vec::new(), payload };
    let body = PrimaryMessage::BaseChunk { sequence: 0, versions, flow: Default::default() };
    let replica_id = ReplicaId(stream_index as u64);
    Message::Primary(Fenced { volume_id: VolumeId(1), replica_id, session: Session::default(), body })
}

fn get_stream_index(event: NetworkEvent) -> (NodeId, usize) {
    match event {
        NetworkEvent::Message { source, message: Message::Primary(fenced) } => (source, fenced.replica_id.0 as usize),
        event => panic!("unexpected event={event:?}"),
    }
}

async fn acknowledge_messages(mut network: Network) {
    let mut events = Vec::new();
    loop {
        network.receive_events(&mut events).await;
        let messages = events.drain(..).filter(|event| matches!(event, NetworkEvent::Message { .. }));
        for (source, index) in messages.map(get_stream_index) {
            network.send(source, Lane::Foreground, build_message(index, Payload::default()));
        }
        network.flush();
    }
}

async fn measure_phase(network: &mut Network, peer: NodeId, streams: &[Stream]) {
    let (start, mut events) = (Instant::now(), Vec::new());
    let mut states = Vec::new();
    for (index, &(lane, size_bytes, depth)) in streams.iter().enumerate() {
        let mut data = vec![0; size_bytes];
        rand::rng().fill_bytes(&mut data);
        let message = build_message(index, Payload::new(data.into(), Default::default(), 0));
        (0..depth).for_each(|_| network.send(peer, lane, message.clone()));
        states.push((message, vec![start; depth], Vec::new()));
    }
    while states.iter().any(|(_, send_times, latencies)| latencies.len() < send_times.len()) {
        network.receive_events(&mut events).await;
        let now = Instant::now();
        for (_, index) in events.drain(..).map(get_stream_index) {
            let (message, send_times, latencies) = &mut states[index];
            latencies.push(now - send_times[latencies.len()]);
            if now - start < PHASE_DURATION {
                network.send(peer, streams[index].0, message.clone());
                send_times.push(now);
            }
        }
    }
    for ((lane, size_bytes, depth), (_, _, mut latencies)) in streams.iter().zip(states) {
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
        let megabytes = rate * *size_bytes as f64 / 1e6;
        println!(
            "{lane:?} {size_bytes} B, depth {depth}: {rate:.0}/s, {megabytes:.0} MB/s, p50 {p50:.0?}, p99 {p99:.0?}"
        );
    }
    println!();
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let authority = CertificateAuthority::generate()?;
    let start_node = |name: &str| -> Result<_, Box<dyn std::error::Error>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let network = runtime.block_on(Network::start(NetworkOptions {
            credentials: authority.issue_credentials(&Identity::new(name, Role::Server), &[])?,
            listen_address: Some(([127, 0, 0, 1], 0).into()),
            source_ip: None,
            controller_addresses: Vec::new(),
            failure_timeout: Duration::from_secs(1),
        }))?;
        Ok((runtime, network))
    };
    let ((runtime, mut sender), (receiver_runtime, receiver)) = (start_node("sender")?, start_node("receiver")?);
    let peer = NodeId::Server(ServerId::from_name("receiver"));
    sender.set_address(peer, receiver.get_local_address().ok_or("the receiver has no address")?.to_string());
    std::thread::spawn(move || receiver_runtime.block_on(receiver_runtime.spawn(acknowledge_messages(receiver))));
    Ok(runtime.block_on(runtime.spawn(async move {
        for streams in PHASES {
            measure_phase(&mut sender, peer, streams).await;
        }
    }))?)
}
