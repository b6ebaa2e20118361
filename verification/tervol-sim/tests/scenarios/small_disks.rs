//! Disks that are full, or too small for a rebuild.

use std::ops::Range;
use std::time::Duration;

use tervol_api::{Health, ServerMode};
use tervol_controller::SnapshotCommandKind;
use tervol_gateway::IoError;
use tervol_known_issue::expect_known_failure;
use tervol_protocol::BLOCK_BYTES;
use tervol_sim::{Address, Client, CrashKind, Simulation, SimulationConfig, Violation};

use crate::support::*;

define_tests!(
    write_past_full_member,
    wait_for_room_to_rebuild,
    wait_for_room_to_drain,
    deliver_trims_to_evicted_full_replica,
    readmit_returning_backup_on_full_disks,
    keep_reserve_despite_partial_trims,
    trim_parts_of_unshared_blocks_on_full_disks,
    trim_parts_of_blocks_of_snapshot_on_full_disks,
    limit_partial_trims_under_snapshot,
    limit_partial_trims_of_blocks_shared_with_clone,
    limit_partial_trims_of_all_volumes_together,
    move_shared_data_off_full_servers,
    complete_catch_up_whose_result_fits_on_full_disk,
    keep_reserve_during_catch_up_on_full_disk,
    reserve_space_for_later_cloned_snapshots,
    deliver_trims_behind_a_missed_write,
    read_after_trims_and_restarts_on_exhausted_disks,
    read_after_many_attachments_on_exhausted_disks,
    wait_for_purge_instead_of_failing_a_write,
    report_no_health_while_full_servers_restart,
    leave_filling_server
);

const DATA_BYTES: u64 = 1 << 20;
const WRITE_BYTES: u64 = 4 * BLOCK_BYTES;
const OBSERVATION_DURATION: Duration = Duration::from_secs(20);

fn start_small_cluster(seed: u64, server_count: usize) -> Outcome<(Simulation, Client, [usize; 3])> {
    start_cluster(SimulationConfig { server_count, audit_probability: 0.01, ..SimulationConfig::new(seed) })
}

/// Fails if a write does.
fn write_range(simulation: &mut Simulation, client: Client, bytes: Range<u64>) -> Outcome {
    for offset in bytes.step_by(WRITE_BYTES as usize) {
        simulation.write_bytes(client, offset..offset + WRITE_BYTES)?;
        simulation.run_for(Duration::from_millis(50))?;
    }
    simulation.run_for(Duration::from_secs(5))
}

/// Leaves `usable_bytes` before the server is full.
fn limit_free_space(simulation: &mut Simulation, server: usize, usable_bytes: i64) {
    let store = &simulation.get_config().store;
    simulation.set_free_space(server, (store.wal_bytes + store.reserve_margin_bytes).checked_add_signed(usable_bytes));
}

fn find_spare(members: [usize; 3]) -> usize {
    (0..4).find(|server| !members.contains(server)).expect("there are four servers")
}

fn write_past_full_member(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 3)?;
    let full_server = members[seed as usize % 3];
    simulation.set_free_space(full_server, Some(0));
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    assert_eq!(simulation.list_learners(0), [full_server]);
    simulation.finish().map(drop)
}

fn check_wait_for_free_space(seed: u64, lose_backup: fn(&mut Simulation, usize)) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 4)?;
    let spare = find_spare(members);
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    limit_free_space(&mut simulation, spare, DATA_BYTES as i64 / 2);
    simulation.run_for(Duration::from_secs(2))?;
    lose_backup(&mut simulation, members[1]);
    simulation.run_for(OBSERVATION_DURATION)?;
    simulation.write_block(client, 1)?;
    assert_eq!(simulation.get_count("controller.learner_placed"), 0);
    limit_free_space(&mut simulation, spare, 2 * DATA_BYTES as i64);
    simulation.wait_for_promotion(spare)?;
    assert_eq!(simulation.get_count("controller.learner_placed"), 1);
    simulation.finish().map(drop)
}

fn wait_for_room_to_rebuild(seed: u64) -> Outcome {
    check_wait_for_free_space(seed, Simulation::destroy_server)
}

fn wait_for_room_to_drain(seed: u64) -> Outcome {
    check_wait_for_free_space(seed, |simulation, server| {
        assert!(simulation.request_server_mode(server, ServerMode::Draining))
    })
}

fn deliver_trims_to_evicted_full_replica(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_small_cluster(seed, 3)?;
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    limit_free_space(&mut simulation, b, -(DATA_BYTES as i64) / 8);
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    assert_eq!(simulation.list_learners(0), [b]);
    let trim = simulation.submit_trim(client, 0..DATA_BYTES);
    simulation.wait_for_success(TIMEOUT, trim)?;
    simulation.wait_for_promotion(b)?;
    simulation.run_for(OBSERVATION_DURATION)?;
    write_range(&mut simulation, client, 0..WRITE_BYTES)?;
    assert_eq!(simulation.get_count("controller.eviction"), 1);
    simulation.finish().map(drop)
}

fn readmit_returning_backup_on_full_disks(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, c]) = start_small_cluster(seed, 3)?;
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    simulation.run_for(OBSERVATION_DURATION)?;
    members.into_iter().for_each(|server| limit_free_space(&mut simulation, server, -(DATA_BYTES as i64) / 8));
    simulation.run_for(Duration::from_secs(2))?;
    simulation.isolate_node(Address::Server(b));
    simulation.run_for(OBSERVATION_DURATION)?;
    assert_eq!(simulation.list_learners(0), [b]);
    simulation.heal_network();
    simulation.wait_for_promotion(b)?;
    simulation.crash_server(c, CrashKind::Process);
    let trim = simulation.submit_trim(client, 0..DATA_BYTES);
    simulation.wait_for_success(TIMEOUT, trim)?;
    simulation.finish().map(drop)
}

/// Trims 512 bytes of more blocks than the reserve holds.
fn keep_reserve_despite_partial_trims(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 3)?;
    let store = &simulation.get_config().store;
    let block_count = 2 * (store.wal_bytes + store.reserve_margin_bytes) / BLOCK_BYTES;
    members.into_iter().for_each(|server| limit_free_space(&mut simulation, server, -(BLOCK_BYTES as i64)));
    for block in 0..block_count {
        let trim = simulation.submit_trim(client, block * BLOCK_BYTES..block * BLOCK_BYTES + 512);
        simulation.wait_for_success(TIMEOUT, trim)?;
    }
    simulation.finish().map(drop)
}

/// The trims free nothing, and no checkpoint can release their space in the WAL. `prepare_reader` runs once they wait.
fn check_read_on_exhausted_disks(
    seed: u64,
    prepare_reader: fn(&mut Simulation, &mut Client, [usize; 3]) -> Outcome,
) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.store.wal_bytes = 2 << 20;
    let (mut simulation, mut client, members) = start_cluster(config)?;
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    let expected = simulation.write_block(client, INITIAL_BLOCKS[3])?;
    members.into_iter().for_each(|server| simulation.set_free_space(server, Some(0)));
    let result = (0..1024).try_for_each(|index| {
        let trim = simulation.submit_trim(client, get_block_bytes(index % 256));
        simulation.wait_for_success(OBSERVATION_DURATION, trim)
    });
    assert!(result.is_err_and(|violation| violation.to_string().starts_with("timeout")));
    prepare_reader(&mut simulation, &mut client, members)?;
    assert_eq!(simulation.read_block(client, INITIAL_BLOCKS[3])?, [expected]);
    simulation.finish().map(drop)
}

fn read_after_trims_and_restarts_on_exhausted_disks(seed: u64) -> Outcome {
    check_read_on_exhausted_disks(seed, |simulation, _, members| {
        members.into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
        members.into_iter().for_each(|server| simulation.start_server(server));
        Ok(())
    })
}

/// Each attachment takes some of the WAL's remaining space.
fn read_after_many_attachments_on_exhausted_disks(seed: u64) -> Outcome {
    let outcome = check_read_on_exhausted_disks(seed, |simulation, client, members| {
        for index in 1..=80 {
            *client = simulation.attach_volume(index % 2, 0, true)?;
            let read = simulation.submit_read(*client, get_block_bytes(INITIAL_BLOCKS[3]));
            if let Err(violation) = simulation.wait_for_success(TIMEOUT, read) {
                members.into_iter().for_each(|server| simulation.set_free_space(server, None));
                simulation.wait_for_success(TIMEOUT, read).expect("the read completes once the disks have free space");
                return Err(violation);
            }
        }
        Ok(())
    });
    let outcome = outcome.map_err(|violation| anyhow::anyhow!("{violation}"));
    expect_known_failure("timeout: operation=", || outcome).unwrap();
    Ok(())
}

/// The disks become full before the controllers have seen them filling.
fn wait_for_purge_instead_of_failing_a_write(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    write_range(&mut simulation, client, 0..2 * DATA_BYTES)?;
    assert!(simulation.request_forced_detach(0));
    simulation.run_for(Duration::from_secs(2))?;
    simulation.change_snapshots(0, SnapshotCommandKind::ReversibleRollback, "old")?;
    let client = simulation.attach_volume(1, 0, false)?;
    simulation.run_for(Duration::from_secs(5))?;
    let primary = simulation.find_primary(0).filter(|_| seed % 4 < 2);
    for server in members.into_iter().filter(|server| Some(*server) != primary) {
        limit_free_space(&mut simulation, server, -(WRITE_BYTES as i64));
    }
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    simulation.finish().map(drop)
}

/// Writes scattered blocks, which take slots, and trims their sectors on full disks, more often than both limits of the reserve allow.
fn trim_sectors_on_full_disks(seed: u64, has_snapshot: bool) -> Outcome {
    const BLOCK_COUNT: u64 = 700;
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.store.reserve_margin_bytes = 16 << 20;
    let (mut simulation, client, members) = start_cluster(config)?;
    (0..BLOCK_COUNT).rev().try_for_each(|block| simulation.write_block(client, block).map(drop))?;
    if has_snapshot {
        simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    }
    simulation.run_for(OBSERVATION_DURATION)?;
    members.into_iter().for_each(|server| limit_free_space(&mut simulation, server, -(DATA_BYTES as i64)));
    simulation.run_for(Duration::from_secs(2))?;
    let used_bytes = members.map(|server| simulation.get_used_bytes(server));
    for offset in (0..6).flat_map(|sector| (0..BLOCK_COUNT).map(move |block| block * BLOCK_BYTES + sector * 512)) {
        let trim = simulation.submit_trim(client, offset..offset + 512);
        simulation.wait_for_success(TIMEOUT, trim)?;
    }
    simulation.run_for(OBSERVATION_DURATION)?;
    for (server, old_bytes) in members.into_iter().zip(used_bytes).filter(|_| !has_snapshot) {
        let new_bytes = simulation.get_used_bytes(server);
        assert!(new_bytes < old_bytes + DATA_BYTES / 2, "old_bytes={old_bytes} new_bytes={new_bytes}");
    }
    simulation.finish().map(drop)
}

fn trim_parts_of_unshared_blocks_on_full_disks(seed: u64) -> Outcome {
    trim_sectors_on_full_disks(seed, false)
}

fn trim_parts_of_blocks_of_snapshot_on_full_disks(seed: u64) -> Outcome {
    let outcome = trim_sectors_on_full_disks(seed, true).map_err(|violation| match violation {
        Violation::UnexpectedError { error: IoError::NoSpace, .. } => anyhow::anyhow!("a trim fails with ENOSPC"),
        violation => anyhow::anyhow!("{violation}"),
    });
    expect_known_failure("a trim fails with ENOSPC", || outcome).unwrap();
    Ok(())
}

fn limit_partial_trims_under_snapshot(seed: u64) -> Outcome {
    check_partial_trim_limit(seed, |_| Ok(()))
}

fn limit_partial_trims_of_blocks_shared_with_clone(seed: u64) -> Outcome {
    check_partial_trim_limit(seed, |simulation| {
        simulation.clone_volume(0, "old")?;
        simulation.change_snapshots(0, SnapshotCommandKind::Delete, "old").map(drop)
    })
}

/// Each of these trims needs a new block, so only a bounded number may use the reserve.
fn check_partial_trim_limit(seed: u64, use_snapshot: fn(&mut Simulation) -> Outcome) -> Outcome {
    const MAX_TRIM_COUNT: u64 = 1024;
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.store.reserve_margin_bytes = 16 << 20;
    let (mut simulation, client, members) = start_cluster(config)?;
    write_range(&mut simulation, client, 0..(MAX_TRIM_COUNT + 1) * BLOCK_BYTES)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "old")?;
    use_snapshot(&mut simulation)?;
    members.into_iter().for_each(|server| limit_free_space(&mut simulation, server, -(DATA_BYTES as i64)));
    simulation.run_for(Duration::from_secs(2))?;
    let mut trim_first_sector = |block: u64| {
        let trim = simulation.submit_trim(client, block * BLOCK_BYTES..block * BLOCK_BYTES + 512);
        simulation.wait_for_success(TIMEOUT, trim)
    };
    (0..MAX_TRIM_COUNT).try_for_each(&mut trim_first_sector)?;
    // The checker accepts this error for no trim.
    let result = trim_first_sector(MAX_TRIM_COUNT);
    assert!(matches!(result, Err(Violation::UnexpectedError { error: IoError::NoSpace, .. })), "result={result:?}");
    Ok(())
}

/// Server 0 has free space, so its primaries learn of the limit only from their backups.
fn limit_partial_trims_of_all_volumes_together(seed: u64) -> Outcome {
    const MAX_TRIM_COUNT: usize = 4096;
    const VOLUME_COUNT: usize = 5;
    const BLOCK_COUNT: u64 = 896;
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.volume_count = VOLUME_COUNT;
    config.store.reserve_margin_bytes = 64 << 20;
    let mut simulation = Simulation::start(config)?;
    let mut clients = Vec::new();
    for volume in 0..VOLUME_COUNT {
        let client = simulation.attach_volume(0, volume, false)?;
        for offset in (0..BLOCK_COUNT * BLOCK_BYTES).step_by(4 * WRITE_BYTES as usize) {
            simulation.write_bytes(client, offset..offset + 4 * WRITE_BYTES)?;
        }
        simulation.change_snapshots(volume, SnapshotCommandKind::Create, "old")?;
        clients.push(client);
    }
    assert!((0..VOLUME_COUNT).any(|volume| simulation.find_primary(volume) == Some(0)));
    [1, 2].into_iter().for_each(|server| limit_free_space(&mut simulation, server, -4 * DATA_BYTES as i64));
    simulation.run_for(Duration::from_secs(5))?;
    // A primary admits one more trim before the next acknowledgment reaches it.
    let (own_clients, other_clients): (Vec<Client>, Vec<_>) =
        clients.into_iter().partition(|client| simulation.find_primary(client.volume) == Some(0));
    let clients = if seed % 4 < 2 { [other_clients, own_clients] } else { [own_clients, other_clients] }.concat();
    let trims = clients.into_iter().flat_map(|client| (0..BLOCK_COUNT).map(move |block| (client, block * BLOCK_BYTES)));
    for (trim_count, (client, offset)) in trims.enumerate() {
        let trim = simulation.submit_trim(client, offset..offset + 512);
        match simulation.wait_for_success(TIMEOUT, trim) {
            // The checker accepts this error for no trim.
            Err(Violation::UnexpectedError { error: IoError::NoSpace, .. }) => {
                assert!((MAX_TRIM_COUNT..=MAX_TRIM_COUNT + 1).contains(&trim_count), "trim_count={trim_count}");
                return Ok(());
            }
            result => result?,
        }
    }
    panic!("all partial trims were admitted");
}

fn move_shared_data_off_full_servers(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 6)?;
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
    simulation.clone_volume(0, "image")?;
    simulation.run_for(OBSERVATION_DURATION)?;
    members.into_iter().for_each(|server| limit_free_space(&mut simulation, server, -(DATA_BYTES as i64) / 8));
    simulation.run_for(OBSERVATION_DURATION)?;
    write_range(&mut simulation, client, 0..WRITE_BYTES)?;
    simulation.finish().map(drop)
}

/// The base lane reaches the new blocks before the trimmed ones.
fn start_catch_up_on_full_disk(seed: u64) -> Outcome<(Simulation, Client, usize)> {
    let (mut simulation, client, [_, b, _]) = start_small_cluster(seed, 3)?;
    write_range(&mut simulation, client, DATA_BYTES..3 * DATA_BYTES)?;
    simulation.isolate_node(Address::Server(b));
    let trim = simulation.submit_trim(client, DATA_BYTES..3 * DATA_BYTES);
    simulation.wait_for_success(TIMEOUT, trim)?;
    write_range(&mut simulation, client, 0..DATA_BYTES)?;
    limit_free_space(&mut simulation, b, -(DATA_BYTES as i64) * 5 / 16);
    simulation.run_for(OBSERVATION_DURATION)?;
    simulation.heal_network();
    Ok((simulation, client, b))
}

fn complete_catch_up_whose_result_fits_on_full_disk(seed: u64) -> Outcome {
    let (mut simulation, _, b) = start_catch_up_on_full_disk(seed)?;
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

fn keep_reserve_during_catch_up_on_full_disk(seed: u64) -> Outcome {
    let (mut simulation, client, b) = start_catch_up_on_full_disk(seed)?;
    let used_bytes = simulation.get_used_bytes(b);
    simulation.run_for(OBSERVATION_DURATION)?;
    let growth_bytes = simulation.get_used_bytes(b).saturating_sub(used_bytes);
    assert!(growth_bytes < DATA_BYTES / 16, "growth_bytes={growth_bytes}");
    let trim = simulation.submit_trim(client, 0..DATA_BYTES);
    simulation.wait_for_success(TIMEOUT, trim)?;
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

/// The spare has room only for the first snapshot, which its clone brings there.
fn reserve_space_for_later_cloned_snapshots(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 4)?;
    let spare = find_spare(members);
    for (snapshot_name, size_bytes) in [("small", WRITE_BYTES), ("large", DATA_BYTES)] {
        write_range(&mut simulation, client, 0..size_bytes)?;
        simulation.change_snapshots(0, SnapshotCommandKind::Create, snapshot_name)?;
        simulation.clone_volume(0, snapshot_name)?;
    }
    limit_free_space(&mut simulation, spare, DATA_BYTES as i64 / 2);
    simulation.run_for(OBSERVATION_DURATION)?;
    simulation.destroy_server(members[1]);
    simulation.run_for(OBSERVATION_DURATION)?;
    assert!(simulation.list_members(1).contains(&spare));
    assert_eq!(simulation.get_count("controller.learner_placed"), 1);
    simulation.finish().map(drop)
}

fn deliver_trims_behind_a_missed_write(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_small_cluster(seed, 3)?;
    write_range(&mut simulation, client, DATA_BYTES..3 * DATA_BYTES)?;
    simulation.isolate_node(Address::Server(b));
    limit_free_space(&mut simulation, b, -(DATA_BYTES as i64) * 5 / 16);
    simulation.run_for(OBSERVATION_DURATION)?;
    simulation.write_block(client, 0)?;
    let trim = simulation.submit_trim(client, DATA_BYTES..3 * DATA_BYTES);
    simulation.wait_for_success(TIMEOUT, trim)?;
    simulation.run_for(OBSERVATION_DURATION)?;
    simulation.heal_network();
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

fn leave_filling_server(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_small_cluster(seed, 4)?;
    let filling_server = members[seed as usize % 3];
    limit_free_space(&mut simulation, filling_server, DATA_BYTES as i64 / 4);
    for offset in (0..DATA_BYTES / 2).step_by(WRITE_BYTES as usize) {
        write_range(&mut simulation, client, offset..offset + WRITE_BYTES)?;
    }
    assert!(!simulation.list_members(0).contains(&filling_server));
    assert_eq!((simulation.get_count("controller.retirement"), simulation.get_count("controller.eviction")), (1, 0));
    simulation.finish().map(drop)
}

fn report_no_health_while_full_servers_restart(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_small_cluster(seed, 3)?;
    members.into_iter().for_each(|server| limit_free_space(&mut simulation, server, -(DATA_BYTES as i64) / 16));
    simulation.run_for(Duration::from_secs(5))?;
    let is_healthy = |simulation: &Simulation| {
        simulation.find_cluster_status().is_some_and(|status| status.health == Health::Healthy)
    };
    assert!(!is_healthy(&simulation));
    for server in members {
        simulation.restart_server(server, if seed % 4 < 2 { CrashKind::Process } else { CrashKind::PowerLoss });
        assert!(!simulation.run_until(Duration::from_millis(seed % 5 * 150), is_healthy)?, "seed={seed}");
    }
    assert!(!simulation.run_until(Duration::from_secs(5), is_healthy)?, "seed={seed}");
    simulation.finish().map(drop)
}
