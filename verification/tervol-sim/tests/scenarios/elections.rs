//! Elections and membership with too few usable members, and the logs that a failover leaves behind.

use tervol_protocol::{ControlCommand, ControlRequest, FollowerMessage, Message};
use tervol_sim::{Address, CrashKind, LinkFault, MessageKind, RuleAction, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    rebuild_from_sole_survivor,
    count_recovered_backup_without_controllers,
    count_recovered_backup_while_controllers_are_empty,
    count_recovered_backup_while_controllers_are_paused,
    rebuild_backup_behind_retained_log,
    reelect_primary_without_backups,
    end_epoch_when_primary_restarts,
    truncate_tail_of_deposed_primary,
    follow_handovers_without_the_controllers,
    answer_open_that_precedes_config,
);

/// C is evicted, then B dies. The proof's records can commit only after A has shrunk the set to itself.
fn rebuild_from_sole_survivor(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.destroy_server(c);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_members(0).len() == 2)?;
    simulation.destroy_server(b);
    let write = simulation.submit_write(client, get_block_bytes(1));

    simulation.wait_until(TIMEOUT, "A is the only member", |simulation| simulation.list_members(0) == [a])?;
    assert_eq!(simulation.get_result(write), None, "one member cannot save a write");
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.finish().map(drop)
}

/// A dies while C, still a member, lags behind the oldest record that B retains.
fn rebuild_backup_behind_retained_log(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.volume_retention_bytes = 128 << 10;
    config.replication_limits.window_bytes = 32 << 10;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let rules =
        [simulation.drop_appends_to(c), simulation.intercept_kind(RuleAction::Drop, MessageKind::EvictionProposal)];
    simulation.write_blocks(client, 0..64)?;
    assert_eq!(simulation.list_members(0).len(), 3);
    simulation.destroy_server(a);
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));

    assert_eq!(simulation.wait_for_election()?, b);
    let refusal = simulation.wait_for_message(TIMEOUT, |envelope| {
        matches!(&envelope.message, Message::Follower(fenced) if fenced.body == FollowerMessage::RebuildRequired)
    })?;
    assert_eq!(refusal.source, Address::Server(c));
    simulation.wait_until(TIMEOUT, "B is the only member", |simulation| simulation.list_members(0) == [b])?;
    simulation.finish().map(drop)
}

/// B and C die and the epoch advances. The report of A, which has not restarted, must suffice.
fn reelect_primary_without_backups(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    simulation.crash_server(b, CrashKind::PowerLoss);
    simulation.crash_server(c, CrashKind::PowerLoss);
    let write = simulation.submit_write(client, get_block_bytes(1));
    // A primary that only waits for its backups answers pings, so the gateway needs a fault to report silence.
    simulation.cut_link(Address::Server(a), Address::Gateway(0), LinkFault::Drop);

    assert_eq!(simulation.wait_for_election()?, a);
    assert_eq!((simulation.get_count("elections_by_one_report"), simulation.list_members(0).len()), (1, 3));
    assert_eq!(simulation.get_result(write), None);
    simulation.end_faults();
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.finish().map(drop)
}

/// A sends a record to B, loses it in a power loss, and restarts before anyone has suspected it.
fn end_epoch_when_primary_restarts(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.add_rule(RuleAction::Drop, |envelope| {
        matches!(&envelope.message, Message::ControlRequest(request) if matches!(**request, ControlRequest::SuspectPrimary { .. }))
    });
    let append_rule = simulation.drop_appends_to(c);
    simulation.stall_disk(a, |operation| matches!(operation, DiskOperation::Write { file: FileName::Wal, .. }));
    let lsn = simulation.get_last_lsn(a).next();
    simulation.submit_write(client, get_block_bytes(1));
    simulation
        .wait_until(TIMEOUT, "B flushes the record", |simulation| simulation.get_replica(b).durable_lsn == lsn)?;
    let epoch = simulation.get_replica(b).last_position.epoch;

    simulation.crash_server(a, CrashKind::PowerLoss);
    simulation.resume_disk(a);
    simulation.restart_gateway();
    simulation.disable_rule(append_rule);
    simulation.start_server(a);
    simulation.wait_until(TIMEOUT, "A runs its replica", |simulation| simulation.inspect_replica(a, 0).is_some())?;
    let restarted = simulation.get_replica(a);
    assert!(restarted.last_position.lsn < lsn, "A kept the record");
    assert!(restarted.header.sealed_epoch > epoch && restarted.primary_report.is_none());

    let client = simulation.attach_volume(0, 0, true)?;
    let expected = simulation.write_block(client, 1)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// A alone holds a record when it restarts, and follows the next primary as a backup.
pub fn truncate_tail_of_deposed_primary(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let append_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::Append);
    simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_replica(a).durable_lsn, simulation.get_last_lsn(b).next());
    simulation.restart_gateway();
    simulation.restart_server(a, CrashKind::Process);
    simulation.disable_rule(append_rule);

    assert_ne!(simulation.wait_for_election()?, a);
    let statistics = simulation.finish()?;
    assert_eq!(
        (statistics.get_count("server.log_truncations"), statistics.get_count("server.rebuilds_started")),
        (1, 0)
    );
    Ok(())
}

/// The balancer may move a primary at any time, also while its gateway is cut off from the controllers.
fn follow_handovers_without_the_controllers(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.cut_both_directions(Address::Controller, Address::Gateway(0));
    for server in [b, c] {
        simulation.move_primary(server)?;
        simulation.write_block(client, 0)?;
        simulation.wait_until_healthy(TIMEOUT)?;
    }
    simulation.finish().map(drop)
}

/// No eviction of B can commit, so none may keep B out of the quorum when C fails later.
fn count_recovered_backup_without_controllers(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.remove_controller_quorum(&[]);
    simulation.reset_connection(Address::Controller, Address::Server(a));
    simulation.pause_node(Address::Server(b));
    simulation.write_block(client, 1)?;
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.resume_node(Address::Server(b));
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.write_block(client, 2)?;
    simulation.finish().map(drop)
}

/// As above, but no connection ends.
fn count_recovered_backup_while_controllers_are_paused(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.pause_node(Address::Controller);
    simulation.pause_node(Address::Server(b));
    simulation.write_block(client, 1)?;
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.resume_node(Address::Server(b));
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.write_block(client, 2)?;
    simulation.finish().map(drop)
}

/// As above, but a leader runs that lacks the volume.
fn count_recovered_backup_while_controllers_are_empty(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(Vec::new())?;
    simulation.pause_node(Address::Server(b));
    simulation.write_block(client, 1)?;
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.resume_node(Address::Server(b));
    simulation.run_for(10 * SETTLE_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    let expected = simulation.write_block(client, 2)?;
    assert_eq!(simulation.read_block(client, 2)?, [expected]);
    Ok(())
}

/// B gets only the gateway's first `Open`, before it learns of its election.
fn answer_open_that_precedes_config(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let config_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(b)
            && matches!(&envelope.message, Message::ControlCommand(command)
                if matches!(&**command, ControlCommand::Volume(config) if config.primary.is_some()))
    });
    let open_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(b) && envelope.get_kind() == MessageKind::GuestOpen
    });
    simulation.move_primary(b)?;
    simulation.wait_for_held_message(open_rule)?;
    let open = simulation.take_held_messages(open_rule).remove(0);
    simulation.deliver_message(open);
    simulation.run_for(SETTLE_DURATION / 3)?;
    simulation.release_messages(config_rule);
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_for_success(SETTLE_DURATION, write)?;
    simulation.disable_rule(open_rule);
    simulation.finish().map(drop)
}
