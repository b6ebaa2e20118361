//! A guest that writes faster than one of its replicas.

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{EvictionCause, Fenced, Message, PrimaryMessage, ThrottleCause};
use tervol_sim::{
    Address, Client, CrashKind, DiskLimits, MessageKind, RuleAction, Simulation, SimulationConfig, SnapshotQuery,
};

use crate::support::*;

define_tests!(
    pace_guest_to_a_slow_backup_and_survive_a_failover,
    evict_a_paused_backup_at_the_bound_of_the_log,
    finish_snapshot_reads_on_saturated_disks,
    catch_up_a_backup_within_the_window
);

const WRITE_BYTES: u64 = 16 << 10;
const RETENTION_BYTES: u64 = 256 << 10;

fn build_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig { audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.replication_limits.volume_retention_bytes = RETENTION_BYTES;
    config.replication_limits.window_bytes = RETENTION_BYTES / 4;
    config
}

/// Writes four times the retained log, and calls `run_step` until that is done.
fn write_beyond_retention(
    simulation: &mut Simulation,
    client: Client,
    mut run_step: impl FnMut(&mut Simulation) -> Outcome,
) -> Outcome {
    let offsets = (0..4 * RETENTION_BYTES / WRITE_BYTES).map(|index| index * WRITE_BYTES);
    let mut writes: Vec<_> =
        offsets.map(|offset| simulation.submit_write(client, offset..offset + WRITE_BYTES)).collect();
    let deadline = simulation.get_time() + TIMEOUT;
    while !writes.is_empty() {
        assert!(simulation.get_time() < deadline, "write_count={} did not finish", writes.len());
        run_step(simulation)?;
        writes.retain(|write| simulation.get_result(*write) != Some(Ok(())));
    }
    Ok(())
}

/// C acknowledges only every 300 ms. It must stay a member, and B must hold what C lacks when A dies.
fn pace_guest_to_a_slow_backup_and_survive_a_failover(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_cluster(build_config(seed))?;
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(c) && envelope.get_kind() == MessageKind::Append
    });
    write_beyond_retention(&mut simulation, client, |simulation| {
        simulation.take_held_messages(rule).into_iter().for_each(|envelope| simulation.deliver_message(envelope));
        simulation.run_for(SETTLE_DURATION)
    })?;
    let counters = simulation.get_server_counters(a);
    assert_eq!((counters.retention_overflows, counters.evictions_proposed), (0, 0));
    assert!(counters.throttle_samples[ThrottleCause::Backup] > 0);

    simulation.crash_server(a, CrashKind::PowerLoss);
    simulation.disable_rule(rule);
    simulation.write_block(client, 0)?;
    assert_eq!(simulation.get_count("server.single_member_sets_proposed"), 0);
    simulation.finish().map(drop)
}

fn evict_a_paused_backup_at_the_bound_of_the_log(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_cluster(build_config(seed))?;
    simulation.pause_node(Address::Server(c));
    let start_time = simulation.get_time();
    write_beyond_retention(&mut simulation, client, |simulation| simulation.run_for(Duration::from_millis(10)))?;
    assert!(simulation.get_time() - start_time < 2 * simulation.get_config().failure_timeout);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    assert_eq!(simulation.get_server_counters(a).eviction_causes[EvictionCause::Silent], 1);
    simulation.finish().map(drop)
}

/// C's memory bound assumes that the appends in flight exceed the window by at most one record.
fn catch_up_a_backup_within_the_window(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_cluster(build_config(seed))?;
    let drop_rule = simulation.drop_appends_to(c);
    for _ in 0..RETENTION_BYTES * 3 / 4 / WRITE_BYTES {
        simulation.write_bytes(client, 0..WRITE_BYTES)?;
    }
    simulation.disable_rule(drop_rule);
    let envelope = simulation.wait_for_kind(MessageKind::Append)?;
    let Message::Primary(Fenced { body: PrimaryMessage::Append(append), .. }) = envelope.message else {
        unreachable!()
    };
    assert_eq!(append.records.len() as u64, simulation.get_config().replication_limits.window_bytes / WRITE_BYTES);
    simulation.finish().map(drop)
}

/// The readers need more than a replica queues, so each is refused, and answered only after it has tried another server.
fn finish_snapshot_reads_on_saturated_disks(seed: u64) -> Outcome {
    let disk_limits = Some(DiskLimits { bytes_per_second: 100 << 20, operations_per_second: 500 });
    let (mut simulation, ..) = start_cluster(SimulationConfig { disk_limits, ..build_config(seed) })?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    simulation.run_for(Duration::from_secs(5))?;
    for _ in 0..10 {
        simulation.start_reader(0, 0, "first", vec![SnapshotQuery::Read(0..1); 500]);
    }
    simulation.run_for(Duration::from_secs(15))?;
    assert_eq!(simulation.get_count("compared_snapshot_reads"), 5000);
    simulation.finish().map(drop)
}
