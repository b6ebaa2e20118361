//! An overloaded server of a large cluster, which sends to the backups on its partners first.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(defer_unshared_backups_without_risk_to_saved_writes);

const SERVER_COUNT: usize = 16;
const VOLUME_COUNT: usize = 14 * SERVER_COUNT;
const QUEUE_DEPTH: u64 = 3;
/// Far below the failure timeout, so no eviction can meet it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns the number of rounds. Each has `QUEUE_DEPTH` concurrent writes per client.
fn write_rounds(simulation: &mut Simulation, clients: &[Client], duration: Duration) -> Outcome<usize> {
    let (end_time, mut round_count) = (simulation.get_time() + duration, 0);
    while simulation.get_time() < end_time {
        let requests = clients.iter().flat_map(|client| (0..QUEUE_DEPTH).map(move |block| (*client, block)));
        let writes: Vec<_> =
            requests.map(|(client, block)| simulation.submit_write(client, get_block_bytes(block))).collect();
        writes.into_iter().try_for_each(|write| simulation.wait_for_success(WRITE_TIMEOUT, write))?;
        round_count += 1;
    }
    Ok(round_count)
}

fn defer_unshared_backups_without_risk_to_saved_writes(seed: u64) -> Outcome {
    let mut simulation = Simulation::start(SimulationConfig {
        server_count: SERVER_COUNT,
        volume_count: VOLUME_COUNT,
        network_latency: Duration::from_millis(4),
        audit_probability: 0.002,
        ..SimulationConfig::new(seed)
    })?;
    let volumes: Vec<_> = (0..VOLUME_COUNT).filter(|volume| simulation.find_primary(*volume) == Some(0)).collect();
    let clients = volumes.iter().map(|volume| simulation.attach_volume(0, *volume, false));
    let clients = clients.collect::<Outcome<Vec<_>>>()?;
    write_rounds(&mut simulation, &clients, Duration::from_millis(1100))?;

    let append_counts = Rc::new(RefCell::new([0; SERVER_COUNT]));
    let shared_counts = append_counts.clone();
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        if let (MessageKind::Append, Address::Server(server)) = (envelope.get_kind(), envelope.destination) {
            shared_counts.borrow_mut()[server] += 1;
        }
        false
    });
    let round_count = write_rounds(&mut simulation, &clients, Duration::from_millis(500))?;
    let append_counts = append_counts.take();
    let min_count = append_counts.into_iter().filter(|count| *count > 0).min().expect("a backup got appends");
    assert!(min_count < round_count / 2, "round_count={round_count} append_counts={append_counts:?}");

    let partner = (0..SERVER_COUNT).max_by_key(|server| append_counts[*server]).expect("there are servers");
    simulation.pause_node(Address::Server(partner));
    write_rounds(&mut simulation, &clients, Duration::from_millis(300))?;
    simulation.resume_node(Address::Server(partner));
    write_rounds(&mut simulation, &clients, Duration::from_millis(300))?;

    let expected = clients.iter().map(|client| simulation.write_block(*client, 0)).collect::<Outcome<Vec<_>>>()?;
    simulation.crash_server(0, CrashKind::PowerLoss);
    for (client, expected) in clients.into_iter().zip(expected) {
        assert_eq!(simulation.read_block(client, 0)?, [expected]);
    }
    Ok(())
}
