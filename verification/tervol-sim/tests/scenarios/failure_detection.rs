//! How soon a primary is replaced, and that weak evidence causes no loop and moves no data.

use std::time::Duration;

use tervol_api::Health;
use tervol_controller::ElectionKind;
use tervol_protocol::{Lane, Message};
use tervol_sim::{Address, Client, CrashKind, LinkFault, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    replace_unresponsive_primaries_quickly,
    replace_a_primary_behind_a_cut_path_quickly,
    replace_all_primaries_of_a_distant_server_within_ten_round_trips,
    replace_a_primary_whose_log_write_hangs,
    keep_the_primary_while_all_disks_stall,
    keep_a_primary_while_the_gateway_hears_nobody,
    keep_a_primary_whose_full_link_drops_a_ping,
    keep_all_members_while_only_the_control_lane_passes,
    keep_a_paused_primary_without_two_other_members,
    stop_electing_when_every_server_pauses,
    cooperate_with_different_failure_timeouts,
    report_no_health_before_a_restarted_backup_is_confirmed,
    delay_no_write_for_handover_to_silent_server,
);

/// Writes at queue depth 1, and returns the longest latency.
fn write_for(simulation: &mut Simulation, client: Client, duration: Duration) -> Outcome<Duration> {
    let (end_time, mut max_latency) = (simulation.get_time() + duration, Duration::ZERO);
    while simulation.get_time() < end_time {
        let start_time = simulation.get_time();
        simulation.write_block(client, 1)?;
        max_latency = max_latency.max(simulation.get_time() - start_time);
        simulation.run_for(Duration::from_millis(20))?;
    }
    Ok(max_latency)
}

fn replace_unresponsive_primaries_quickly(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    for fault in ["pause", "partition", "power loss", "kill", "pause", "partition"] {
        let primary = simulation.find_primary(0).expect("a healthy volume has a primary");
        match fault {
            "pause" => simulation.pause_node(Address::Server(primary)),
            "partition" => simulation.isolate_node(Address::Server(primary)),
            "power loss" => simulation.crash_server(primary, CrashKind::PowerLoss),
            _ => simulation.crash_server(primary, CrashKind::Process),
        }
        let stall = write_for(&mut simulation, client, SETTLE_DURATION)?;
        assert!(stall <= Duration::from_millis(if fault == "kill" { 50 } else { 250 }), "{fault}: stall={stall:?}");
        simulation.run_for(Duration::from_secs(2))?;
        simulation.end_faults();
        simulation.wait_until(TIMEOUT, "the volume is healthy", |simulation| simulation.list_members(0).len() == 3)?;
        write_for(&mut simulation, client, Duration::from_secs(1))?;
    }
    simulation.finish().map(drop)
}

fn replace_a_primary_behind_a_cut_path_quickly(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let peers = if seed.is_multiple_of(2) { vec![Address::Gateway(0)] } else { [b, c].map(Address::Server).into() };
    for peer in peers {
        match seed % 3 {
            0 => simulation.cut_both_directions(Address::Server(a), peer),
            1 => simulation.cut_link(Address::Server(a), peer, LinkFault::Stall),
            _ => simulation.cut_link(peer, Address::Server(a), LinkFault::Stall),
        }
    }
    let stall = write_for(&mut simulation, client, Duration::from_secs(3))?;
    assert!(stall <= Duration::from_millis(250), "stall={stall:?}");
    assert_eq!(simulation.get_cluster_state().count_elections(ElectionKind::PathCut), 1);
    assert_eq!(simulation.get_count("controller.election_started"), 1);
    simulation.finish().map(drop)
}

fn replace_all_primaries_of_a_distant_server_within_ten_round_trips(seed: u64) -> Outcome {
    const VOLUME_COUNT: usize = 17;
    const REQUEST_INTERVAL: Duration = Duration::from_micros(200);
    let round_trip = Duration::from_millis([1, 3, 10][(seed % 3) as usize]);
    let mut simulation = Simulation::start(SimulationConfig {
        server_count: 3,
        volume_count: VOLUME_COUNT,
        store: Default::default(),
        network_latency: round_trip / 2,
        commit_latency: round_trip,
        audit_probability: 0.0,
        ..SimulationConfig::new(seed)
    })?;
    let mut clients = Vec::new();
    for volume in 0..VOLUME_COUNT {
        clients.push(simulation.attach_volume(0, volume, false)?);
        simulation.request_handover(volume, 0);
        simulation.wait_until(TIMEOUT, "server 0 leads", |simulation| simulation.find_primary(volume) == Some(0))?;
        simulation.write_block(clients[volume], 0)?;
    }
    let is_kill = seed.is_multiple_of(2);
    let mut writes = Vec::new();
    for index in 0..2000 {
        if index == 400 {
            simulation.crash_server(0, if is_kill { CrashKind::Process } else { CrashKind::PowerLoss });
        }
        writes.push(simulation.submit_write(clients[index % VOLUME_COUNT], get_block_bytes(index as u64)));
        simulation.run_for(REQUEST_INTERVAL)?;
    }
    writes.iter().try_for_each(|write| simulation.wait_for_success(TIMEOUT, *write))?;
    let latencies: Vec<_> = writes.iter().filter_map(|write| simulation.find_latency(*write)).collect();
    // A write takes two. They exceed the configured one, because a message cannot overtake a delayed one.
    let round_trip = latencies[..100].iter().sum::<Duration>() / 200;
    // The time between two completions of one volume.
    let compute_gap =
        |window: &[Duration]| (window[VOLUME_COUNT] + REQUEST_INTERVAL * VOLUME_COUNT as u32).saturating_sub(window[0]);
    let stall = latencies.windows(VOLUME_COUNT + 1).map(compute_gap).max().expect("writes completed");
    let max_stall = Duration::from_millis(if is_kill { 50 } else { 250 }) + 10 * round_trip;
    assert!(stall <= max_stall, "is_kill={is_kill} round_trip={round_trip:?} stall={stall:?}");
    simulation.finish().map(drop)
}

/// Writes commit without the primary's disk, but a read waits for it. The disk completes all other requests.
fn replace_a_primary_whose_log_write_hangs(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    write_for(&mut simulation, client, Duration::from_secs(2))?;
    simulation.stall_disk(a, |operation| operation.get_file() == Some(tervol_storage::FileName::Wal));
    let operations = simulation.run_steady_load(client, Duration::from_millis(5), Duration::from_secs(1))?;
    simulation.run_for(SETTLE_DURATION)?;
    let stall = operations.iter().map(|id| simulation.find_latency(*id).unwrap_or(Duration::MAX)).max();
    assert!(stall <= Some(Duration::from_millis(700)), "stall={stall:?}");
    assert_eq!(simulation.get_cluster_state().count_elections(ElectionKind::DiskStalled), 1);
    simulation.finish().map(drop)
}

fn keep_the_primary_while_all_disks_stall(seed: u64) -> Outcome {
    let (mut simulation, client, servers) = start_cluster(SimulationConfig::new(seed))?;
    write_for(&mut simulation, client, Duration::from_secs(2))?;
    let expected = simulation.get_volume_config(0).clone();
    servers.into_iter().for_each(|server| simulation.stall_disk(server, |_| true));
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(Duration::from_millis(600 + seed % 10 * 50))?;
    for server in servers.into_iter().rev() {
        simulation.resume_disk(server);
        simulation.run_for(Duration::from_millis(20))?;
    }
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(*simulation.get_volume_config(0), expected);
    simulation.finish().map(drop)
}

/// The gateway's own link is full, so the controller's pings wait like the primary's replies.
fn keep_a_primary_while_the_gateway_hears_nobody(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.get_volume_config(0).clone();
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| envelope.destination == Address::Gateway(0));
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(Duration::from_millis(800))?;
    simulation.release_messages(rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    for peer in [Address::Gateway(0), Address::Server(b), Address::Server(c)] {
        simulation.reset_connection(Address::Server(a), peer);
    }
    write_for(&mut simulation, client, Duration::from_secs(2))?;
    assert_eq!(simulation.get_count("gateway.primary_suspicions"), 2);
    assert_eq!(*simulation.get_volume_config(0), expected);
    simulation.finish().map(drop)
}

/// The gateway waits for a retransmission, while the controller's first ping passes two full queues.
fn keep_a_primary_whose_full_link_drops_a_ping(seed: u64) -> Outcome {
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    let (mut simulation, client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    write_for(&mut simulation, client, Duration::from_secs(2))?;
    let expected = simulation.get_volume_config(0).clone();
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(a) && !matches!(envelope.destination, Address::Server(_))
    });
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_until(TIMEOUT, "the gateway suspects the primary", |simulation| {
        simulation.get_count("gateway.primary_suspicions") > 0
    })?;
    simulation.run_for(ROUND_TRIP)?;
    simulation.release_messages(rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(*simulation.get_volume_config(0), expected);
    simulation.finish().map(drop)
}

/// The foreground lanes are 8 s behind, as on a saturated link.
fn keep_all_members_while_only_the_control_lane_passes(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.get_volume_config(0).clone();
    let rule = simulation.add_rule(RuleAction::Hold, |envelope| {
        envelope.lane == Lane::Foreground && matches!(envelope.message, Message::Primary(_) | Message::GuestReply(_))
    });
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(Duration::from_secs(8))?;
    simulation.release_messages(rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(*simulation.get_volume_config(0), expected);
    simulation.finish().map(drop)
}

fn keep_a_paused_primary_without_two_other_members(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [a, _, c]) = start_cluster(config)?;
    simulation.crash_server(c, CrashKind::Process);
    write_for(&mut simulation, client, Duration::from_secs(2))?;
    let expected_epoch = simulation.get_volume_config(0).epoch;
    pause_primary(&mut simulation, client, a)?;
    assert_eq!(simulation.get_volume_config(0).epoch, expected_epoch);
    simulation.finish().map(drop)
}

fn pause_primary(simulation: &mut Simulation, client: Client, primary: usize) -> Outcome {
    simulation.pause_node(Address::Server(primary));
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(Duration::from_millis(300))?;
    simulation.resume_node(Address::Server(primary));
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.run_for(Duration::from_millis(200))
}

/// Whichever server leads pauses for 300 of every 500 ms, so no election helps.
fn stop_electing_when_every_server_pauses(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    let mut election_counts = [0; 2];
    for election_count in &mut election_counts {
        let initial_epoch = simulation.get_volume_config(0).epoch;
        for _ in 0..60 {
            let primary = simulation.find_primary(0).expect("the last write has completed");
            pause_primary(&mut simulation, client, primary)?;
        }
        *election_count = simulation.get_volume_config(0).epoch.0 - initial_epoch.0;
    }
    assert!(matches!(election_counts, [1..=8, 0]), "election_counts={election_counts:?}");
    assert_eq!(simulation.get_count("server.evictions_proposed"), 0);
    simulation.finish().map(drop)
}

fn cooperate_with_different_failure_timeouts(seed: u64) -> Outcome {
    let (mut simulation, client, servers) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    for (server, milliseconds) in servers.into_iter().zip([50, 300, 60_000]) {
        simulation.set_server_failure_timeout(server, Duration::from_millis(milliseconds));
        simulation.restart_server(server, CrashKind::Process);
        write_for(&mut simulation, client, Duration::from_secs(3))?;
    }
    for server in servers {
        if simulation.find_primary(0) != Some(server) {
            simulation.move_primary(server)?;
        }
        let expected = simulation.get_volume_config(0).clone();
        write_for(&mut simulation, client, Duration::from_secs(2))?;
        simulation.run_for(Duration::from_secs(30))?;
        assert_eq!((simulation.get_volume_config(0), expected.members.len()), (&expected, 3));
    }
    simulation.finish().map(drop)
}

/// Until the backup has received the primary's commit LSN, an election would wait for the primary.
fn report_no_health_before_a_restarted_backup_is_confirmed(seed: u64) -> Outcome {
    let (mut simulation, _, [_, backup, _]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(backup) && matches!(envelope.message, Message::Primary(_))
    });
    simulation.restart_server(backup, CrashKind::Process);
    simulation.run_for(simulation.get_config().failure_timeout / 2)?;
    assert_eq!(simulation.find_cluster_status().map(|status| status.health), Some(Health::Degraded));
    simulation.heal_network();
    simulation.run_for(simulation.get_config().failure_timeout)?;
    assert_eq!(simulation.find_cluster_status().map(|status| status.health), Some(Health::Healthy));
    simulation.finish().map(drop)
}

/// The controllers still take the target for online. It falls silent before or during the pause of the handover.
fn delay_no_write_for_handover_to_silent_server(seed: u64) -> Outcome {
    let (mut simulation, client, [primary, _, target]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.crash_server(target, CrashKind::PowerLoss);
    simulation.write_block(client, 0)?;
    write_for(&mut simulation, client, Duration::from_millis(seed % 2 * 300))?;
    assert!(simulation.request_handover(0, target));
    let max_latency = write_for(&mut simulation, client, Duration::from_millis(500))?;
    assert!(max_latency < Duration::from_millis(250), "max_latency={max_latency:?}");
    assert_eq!(simulation.find_primary(0), Some(primary));
    simulation.start_server(target);
    simulation.finish().map(drop)
}
