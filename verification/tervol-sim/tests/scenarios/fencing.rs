//! A deposed primary or a replaced gateway that has not noticed.

use tervol_gateway::IoError;
use tervol_protocol::{FollowerMessage, GuestReplyBody, GuestRequestBody, Message, Position};
use tervol_sim::Address::{Controller, Gateway, Server};
use tervol_sim::{Client, CrashKind, LinkFault, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    ignore_probe_reply_from_evicted_backup,
    fence_and_truncate_as_rebuilt_primary,
    refuse_append_after_seal,
    withhold_read_of_deposed_primary,
    refuse_write_of_replaced_gateway,
    drop_queued_writes_of_ended_attachment,
);

/// Leaves A connected only to gateway 0, and returns the next primary.
fn depose_primary(simulation: &mut Simulation, [a, b, c]: [usize; 3]) -> Outcome<usize> {
    simulation.cut_both_directions(Gateway(0), Controller);
    [Controller, Server(b), Server(c)].into_iter().for_each(|peer| simulation.cut_both_directions(Server(a), peer));
    simulation.wait_for_election()
}

/// Overwrites block 0 through gateway 1, then reads it through gateway 0 from A, which must not answer.
fn read_from_deposed_primary(simulation: &mut Simulation, old_client: Client, a: usize) -> Outcome {
    let new_client = simulation.attach_volume(1, 0, true)?;
    simulation.write_block(new_client, 0)?;
    let read = simulation.submit_read(old_client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.check_history()?;
    assert_eq!((simulation.get_server_counters(a).guest_reads, simulation.get_result(read)), (1, None));
    Ok(())
}

pub fn withhold_read_of_deposed_primary(seed: u64) -> Outcome {
    let (mut simulation, client, servers) = start_cluster(SimulationConfig::new(seed))?;
    depose_primary(&mut simulation, servers)?;
    read_from_deposed_primary(&mut simulation, client, servers[0])?;
    simulation.finish().map(drop)
}

/// The set becomes {A, B} and A misses the outcome. B is elected alone, rebuilds D and saves a write. C, which has
/// sealed nothing, confirms A's read probe: a quorum of the old set, but not of the new one.
pub fn ignore_probe_reply_from_evicted_backup(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.cut_both_directions(Gateway(0), Controller);
    simulation.isolate_node(Server(c));
    simulation.wait_until(TIMEOUT, "A proposes the eviction", |simulation| {
        simulation.get_server_counters(a).evictions_proposed > 0
    })?;
    simulation.cut_link(Controller, Server(a), LinkFault::Drop);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.cut_link(Server(a), Controller, LinkFault::Drop);
    simulation.cut_both_directions(Server(a), Server(b));
    simulation.restore_link(Server(a), Server(c));
    simulation.restore_link(Server(c), Server(a));
    assert_eq!(simulation.wait_for_election()?, b);

    let confirmation_rule = simulation.add_rule(RuleAction::Copy, move |envelope| {
        envelope.source == Server(c)
            && matches!(&envelope.message, Message::Follower(fenced) if matches!(
                fenced.body,
                FollowerMessage::Acknowledge(acknowledgment) if acknowledgment.probe_sequence > 0
            ))
    });
    read_from_deposed_primary(&mut simulation, client, a)?;
    assert!(!simulation.get_held_messages(confirmation_rule).is_empty());
    simulation.finish().map(drop)
}

/// A reaches a backup that has sealed the next epoch but has not yet matched its log with the next primary.
pub fn refuse_append_after_seal(seed: u64) -> Outcome {
    let (mut simulation, client, servers @ [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.intercept_kind(RuleAction::Hold, MessageKind::MatchLog);
    let backup = if depose_primary(&mut simulation, servers)? == b { c } else { b };
    simulation.restore_link(Server(a), Server(backup));
    simulation.restore_link(Server(backup), Server(a));
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(SETTLE_DURATION)?;

    assert_eq!(simulation.get_last_lsn(a), simulation.get_last_lsn(backup).next());
    assert!(simulation.get_server_counters(backup).stale_epoch_messages > 0);
    assert_eq!(simulation.get_result(write), None);
    simulation.finish().map(drop)
}

/// Gateway 0 cannot learn from the controller that gateway 1 has taken the volume.
pub fn refuse_write_of_replaced_gateway(seed: u64) -> Outcome {
    let (mut simulation, old_client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.cut_both_directions(Gateway(0), Controller);
    let new_client = simulation.attach_volume(1, 0, true)?;
    let expected = simulation.write_block(new_client, 0)?;
    let write = simulation.submit_write(old_client, get_block_bytes(0));
    simulation.wait_until(TIMEOUT, "the write completes", |simulation| simulation.get_result(write).is_some())?;
    simulation.check_history()?;

    assert_eq!(simulation.get_result(write), Some(Err(IoError::Fenced)));
    assert!(simulation.get_server_counters(a).fenced_guest_requests > 0);
    assert_eq!(simulation.read_block(new_client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// The primary's window holds one write, and no backup receives that until the attachment has ended.
fn drop_queued_writes_of_ended_attachment(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.window_bytes = tervol_protocol::BLOCK_BYTES;
    let (mut simulation, old_client, [a, b, c]) = start_cluster(config)?;
    let expected = simulation.write_block(old_client, 3)?;
    let rules = [b, c].map(|backup| simulation.drop_appends_to(backup));
    let writes = [0, 1, 2, 3].map(|block| simulation.submit_write(old_client, get_block_bytes(block)));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.cut_link(Controller, Gateway(0), LinkFault::Drop);
    assert!(simulation.request_forced_detach(0));
    simulation.wait_until(TIMEOUT, "A fences the write", |simulation| simulation.get_result(writes[3]).is_some())?;
    assert_eq!(simulation.find_primary(0), Some(a));
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.run_for(simulation.get_config().failure_timeout)?;
    let new_client = simulation.attach_volume(1, 0, true)?;
    assert_eq!(simulation.read_block(new_client, 3)?, [expected]);
    simulation.finish().map(drop)
}

/// D never receives the attachment record or the start of the epoch, because both precede its base LSN.
fn fence_and_truncate_as_rebuilt_primary(seed: u64) -> Outcome {
    let (mut simulation, old_client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.submit_read(old_client, get_block_bytes(0));
    let mut stale_open = simulation.wait_for_kind(MessageKind::GuestRead)?;
    let client = simulation.attach_volume(1, 0, true)?;
    simulation.write_block(client, 1)?;
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_promotion(d)?;

    // D gets ahead of B so that it wins, and A gets a tail that D lacks.
    let backup_rule = simulation.drop_appends_to(b);
    simulation.write_block(client, 2)?;
    let learner_rule = simulation.drop_appends_to(d);
    simulation.submit_write(client, get_block_bytes(3));
    simulation.run_for(SETTLE_DURATION)?;
    // With gateway 1 gone, no new attachment record can tell D the generation.
    simulation.crash_gateway(1, CrashKind::Process);
    simulation.restart_server(a, CrashKind::Process);
    [backup_rule, learner_rule].into_iter().for_each(|rule| simulation.disable_rule(rule));
    assert_eq!(simulation.wait_for_election()?, d);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_server_counters(a).log_truncations, 1);

    // A real gateway learns the generation with the epoch, so an old request is edited to pass the epoch check.
    let Message::GuestRequest(request) = &mut stale_open.message else { unreachable!() };
    request.stream_id.epoch = simulation.get_volume_config(0).epoch;
    stale_open.destination = Server(d);
    request.body = GuestRequestBody::Open { last_saved: Position::default() };
    simulation.deliver_message(stale_open);
    let reply = simulation.wait_for_message(TIMEOUT, |envelope| envelope.destination == Gateway(0))?;
    assert!(matches!(reply.message, Message::GuestReply(reply) if reply.body == GuestReplyBody::Fenced));
    simulation.finish().map(drop)
}
