//! A restarted member lacks a saved write, and the controllers' record of its disk does not show that.

use std::time::Duration;

use tervol_api::ServerMode;
use tervol_protocol::{ControlRequest, Fenced, Message, PrimaryMessage};
use tervol_sim::{
    Address, Client, CrashKind, LinkFault, MessageKind, RuleAction, Simulation, SimulationConfig, WriteId,
};

use crate::support::*;

define_tests!(
    wait_for_paused_holder_in_set_of_three,
    wait_for_crashed_holder_in_set_of_two,
    ignore_confirmation_of_earlier_boot,
    confirm_no_log_before_late_acknowledgment,
    wait_for_holder_that_starts_without_its_disk,
    elect_after_removal,
    elect_after_removal_of_server_with_new_disk,
    elect_unaided_long_after_a_restart
);

/// Saves a write on the primary and `b`, and leaves `b` stopped on a copy from before the write.
fn roll_back_saved_write(simulation: &mut Simulation, client: Client, b: usize) -> Outcome<WriteId> {
    simulation.cut_link(Address::Server(b), Address::Controller, LinkFault::Drop);
    let snapshot = simulation.snapshot_disk(b);
    let write_id = simulation.write_block(client, 1)?;
    simulation.restore_disk(b, &snapshot);
    simulation.restore_link(Address::Server(b), Address::Controller);
    simulation.restart_gateway();
    Ok(write_id)
}

/// Checks that no primary is elected until the faults end, and that block 1 then has the `expected` value.
fn check_wait_for_holder(mut simulation: Simulation, expected: WriteId) -> Outcome {
    simulation.run_for(TIMEOUT)?;
    assert_eq!((simulation.find_primary(0), simulation.get_count("controller.vote_lost")), (None, 0));
    simulation.end_faults();
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

pub fn wait_for_paused_holder_in_set_of_three(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let append_rule = simulation.drop_appends_to(c);
    let expected = roll_back_saved_write(&mut simulation, client, b)?;
    simulation.pause_node(Address::Server(a));
    simulation.disable_rule(append_rule);
    simulation.start_server(b);
    check_wait_for_holder(simulation, expected)
}

fn start_set_of_two(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let (mut simulation, client, [a, b, c]) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    Ok((simulation, client, [a, b, c]))
}

/// B gets late copies of the appends that preceded its lost write.
pub fn ignore_confirmation_of_earlier_boot(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_set_of_two(seed)?;
    let copy_rule = simulation.add_rule(RuleAction::Copy, move |envelope| {
        envelope.destination == Address::Server(b) && envelope.get_kind() == MessageKind::Append
    });
    simulation.write_block(client, 1)?;
    simulation.disable_rule(copy_rule);
    let expected = roll_back_saved_write(&mut simulation, client, b)?;
    simulation.pause_node(Address::Server(a));
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B runs its replica", |simulation| simulation.inspect_replica(b, 0).is_some())?;
    simulation.release_messages(copy_rule);
    check_wait_for_holder(simulation, expected)
}

/// A has heard B's new boot, and has resent one of two lost writes, when the earlier boot's acknowledgment of both arrives.
pub fn confirm_no_log_before_late_acknowledgment(seed: u64) -> Outcome {
    // Each write fills an append.
    const WRITE_BYTES: u64 = 128 << 10;
    let (mut simulation, client, [a, b, _]) = start_set_of_two(seed)?;
    simulation.write_block(client, 1)?;
    let base_lsn = simulation.get_replica(b).last_position.lsn;
    let (first_lsn, second_lsn) = (base_lsn.next(), base_lsn.next().next());
    let heartbeat_rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        envelope.source == Address::Server(b) && matches!(**request, ControlRequest::Heartbeat(_))
    });
    let snapshot = simulation.snapshot_disk(b);
    let hold_rule = simulation.add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::Follower(_)));
    simulation.submit_write(client, WRITE_BYTES..2 * WRITE_BYTES);
    simulation
        .wait_until(TIMEOUT, "B has one write", |simulation| simulation.get_replica(b).durable_lsn == first_lsn)?;
    let operation = simulation.submit_write(client, 0..WRITE_BYTES);
    simulation
        .wait_until(TIMEOUT, "B has both writes", |simulation| simulation.get_replica(b).durable_lsn == second_lsn)?;
    simulation.run_for(Duration::from_millis(10))?;
    simulation.disable_rule(hold_rule);
    let append_rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let Message::Primary(Fenced { body: PrimaryMessage::Append(append), .. }) = &envelope.message else {
            return false;
        };
        let names_earlier_boot = append.confirmation.is_some_and(|confirmation| confirmation.required_lsn <= base_lsn);
        append.records.iter().any(|record| names_earlier_boot || record.position.lsn == second_lsn)
    });
    simulation.restore_disk(b, &snapshot);
    simulation.disable_rule(heartbeat_rule);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B has the first write again", |simulation| {
        simulation.inspect_replica(b, 0).is_some_and(|replica| replica.durable_lsn == first_lsn)
    })?;
    simulation.run_for(Duration::from_millis(200))?;
    simulation.cut_link(Address::Server(a), Address::Server(b), LinkFault::Drop);
    simulation.release_messages(hold_rule);
    simulation.wait_for_success(TIMEOUT, operation)?;
    simulation.pause_node(Address::Server(a));
    simulation.restart_gateway();
    simulation.disable_rule(append_rule);
    check_wait_for_holder(simulation, operation.get_write_id())
}

fn wait_for_crashed_holder_in_set_of_two(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_set_of_two(seed)?;
    let expected = roll_back_saved_write(&mut simulation, client, b)?;
    simulation.crash_server(a, CrashKind::Process);
    [b, c].into_iter().for_each(|server| simulation.start_server(server));
    check_wait_for_holder(simulation, expected)
}

fn wait_for_holder_that_starts_without_its_disk(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let append_rule = simulation.drop_appends_to(c);
    let expected = roll_back_saved_write(&mut simulation, client, b)?;
    simulation.crash_server(a, CrashKind::Process);
    let disk = simulation.snapshot_disk(a);
    simulation.wipe_disk(a);
    simulation.disable_rule(append_rule);
    [a, b].into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(TIMEOUT)?;
    assert_eq!((simulation.find_primary(0), simulation.get_count("controller.vote_lost")), (None, 1));
    simulation.restore_disk(a, &disk);
    simulation.start_server(a);
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn elect_after_removal_of_server_with_new_disk(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    let expected = simulation.write_block(client, 1)?;
    simulation.wipe_disk(a);
    simulation.crash_server(b, CrashKind::Process);
    [a, b].into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(simulation.find_primary(0), None);
    simulation.remove_awaited_server(a)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// B's disk is intact. The operator's removal of A ends the wait, without a forced recovery.
fn elect_after_removal(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.write_block(client, 1)?;
    simulation.destroy_server(a);
    simulation.crash_server(b, CrashKind::Process);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.start_server(b);
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(simulation.find_primary(0), None);
    assert!(simulation.request_server_mode(a, ServerMode::Removed));
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// The primary of an idle volume confirms a restarted backup, so its later loss is a single failure.
fn elect_unaided_long_after_a_restart(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.run_for(Duration::from_secs(20))?;
    simulation.restart_server(b, CrashKind::Process);
    simulation.run_for(Duration::from_secs(5))?;
    simulation.destroy_server(a);
    simulation.write_block(client, 1)?;
    simulation.finish().map(drop)
}
