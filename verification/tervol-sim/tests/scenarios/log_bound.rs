//! A follower's log stays within its bound, whatever it receives and whenever it restarts.

use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, Lsn};
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};
use tervol_storage::{DiskOperation, FileName, PAGE_SIZE};

use crate::support::*;

define_tests!(
    recover_one_large_record,
    drop_replayed_appends_beyond_window,
    respect_window_after_gap,
    stop_waiting_for_learner_that_stalls_behind_a_long_queue
);

const RETENTION_BYTES: u64 = 64 << 10;
const WINDOW_BLOCK_COUNT: u64 = 4;

fn create_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.volume_retention_bytes = RETENTION_BYTES;
    config.replication_limits.window_bytes = WINDOW_BLOCK_COUNT * BLOCK_BYTES;
    config
}

fn wait_for_replica(simulation: &mut Simulation, server: usize) -> Outcome {
    simulation.wait_until(TIMEOUT, "the replica runs", |simulation| simulation.inspect_replica(server, 0).is_some())
}

fn wait_for_durable_lsn(simulation: &mut Simulation, server: usize, lsn: Lsn) -> Outcome {
    simulation.wait_until(TIMEOUT, "the log is durable", |simulation| simulation.get_replica(server).durable_lsn >= lsn)
}

/// Two records each exceed the budget and fill a WAL batch. C crashes before any batch of commit markers is written.
fn recover_one_large_record(seed: u64) -> Outcome {
    const RECORD_BYTES: u64 = 2 * RETENTION_BYTES;
    let mut config = create_config(seed);
    config.store.wal_bytes = 8 * RECORD_BYTES;
    config.store.min_redirect_bytes = 1 << 20;
    let (mut simulation, client, [a, _, c]) = start_cluster(config)?;
    simulation.write_bytes(client, 0..RECORD_BYTES)?;
    let first_lsn = simulation.get_last_lsn(a);
    wait_for_durable_lsn(&mut simulation, c, first_lsn)?;
    simulation.stall_disk(c, |operation| {
        matches!(operation, DiskOperation::Write { file: FileName::Wal, data, .. } if data.len() == PAGE_SIZE)
    });
    simulation.write_bytes(client, 0..RECORD_BYTES)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_last_lsn(c), first_lsn.next());

    simulation.drop_appends_to(c);
    simulation.restart_server(c, CrashKind::Process);
    wait_for_replica(&mut simulation, c)?;
    assert!(simulation.get_replica(c).retained_bytes < 2 * RECORD_BYTES);
    simulation.finish().map(drop)
}

/// C returns with an old disk, and receives copies of all appends since then at once.
fn drop_replayed_appends_beyond_window(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_cluster(create_config(seed))?;
    let old_disk = simulation.snapshot_disk(c);
    let old_lsn = simulation.get_last_lsn(c);
    // A heartbeat would let the controllers detect the old disk.
    let heartbeat_rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.source == Address::Server(c) && envelope.destination == Address::Controller
    });
    let copy_rule = simulation.add_rule(RuleAction::Copy, move |envelope| {
        envelope.destination == Address::Server(c) && envelope.get_kind() == MessageKind::Append
    });
    simulation.write_blocks(client, 0..70)?;
    simulation.disable_rule(copy_rule);
    simulation.disable_rule(heartbeat_rule);

    simulation.drop_appends_to(c);
    simulation.restore_disk(c, &old_disk);
    simulation.start_server(c);
    wait_for_replica(&mut simulation, c)?;
    simulation.release_messages(copy_rule);
    simulation.wait_until(TIMEOUT, "C appends", |simulation| simulation.get_last_lsn(c) > old_lsn)?;
    assert_eq!(simulation.get_last_lsn(c), Lsn(old_lsn.0 + WINDOW_BLOCK_COUNT));
    simulation.finish().map(drop)
}

/// An append is lost while C's disk stalls. The records before the gap still count against A's window, so C drops none.
fn respect_window_after_gap(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_cluster(create_config(seed))?;
    simulation.stall_disk(c, |_| true);
    simulation.write_blocks(client, 0..2)?;
    let drop_rule = simulation.drop_appends_to(c);
    simulation.write_block(client, 2)?;
    simulation.disable_rule(drop_rule);
    simulation.write_blocks(client, 3..10)?;
    simulation.resume_disk(c);
    let last_lsn = simulation.get_last_lsn(a);
    wait_for_durable_lsn(&mut simulation, c, last_lsn)?;
    assert_eq!(simulation.get_count("server.log_retransmissions"), 1);
    simulation.finish().map(drop)
}

/// D's log lane has round trips of 1.5 s, and then delivers nothing while the guest fills the log.
fn stop_waiting_for_learner_that_stalls_behind_a_long_queue(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.volume_retention_bytes = 16 * RETENTION_BYTES;
    let (mut simulation, client, [_, _, c]) = start_cluster(config)?;
    let chunk_rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(chunk_rule)?;
    let log_rule = simulation.add_rule(RuleAction::Hold, |envelope| envelope.lane == tervol_protocol::Lane::Log);
    simulation.write_blocks(client, 0..50)?;
    simulation.run_for(Duration::from_millis(1500))?;
    simulation.release_messages(log_rule);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.drop_appends_to(d);
    for block in 0..300 {
        let start_time = simulation.get_time();
        simulation.write_block(client, block)?;
        let latency = simulation.get_time() - start_time;
        assert!(latency < Duration::from_millis(500), "block={block} latency={latency:?}");
    }
    assert!(simulation.get_count("server.retention_overflows") > 0);
    simulation.finish().map(drop)
}
