//! Elections while B is pinned, and the ends of a pin.

use std::time::Duration;

use tervol_protocol::{ControlRequest, Message};
use tervol_sim::Address::{Controller, Gateway, Server};
use tervol_sim::{Client, CrashKind, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig};

use super::{ABSENCE_DURATION, MISSED_BLOCKS, build_config, get_report, start_absence, write_missed_blocks};
use crate::support::*;

define_tests!(
    elect_pinned_backup_after_loss_of_both_others,
    elect_pinned_backup_if_primary_reaches_no_server,
    wait_for_absent_member_after_crash_of_both_others,
    elect_with_report_of_gateway_after_crash_of_both_others,
    elect_after_stop_of_both_others,
    wait_for_acknowledgment_of_release,
    withhold_read_that_only_the_other_backup_confirms,
    ignore_pin_of_earlier_epoch,
    ignore_pin_after_undetected_rollback,
    keep_saved_writes_after_restore_of_controllers,
);

/// Longer than any election takes that waits for no member.
const ELECTION_DURATION: Duration = Duration::from_secs(20);

fn elect_pinned_backup_after_loss_of_both_others(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], expected) = start_absence(build_config(seed))?;
    simulation.destroy_server(c);
    simulation.destroy_server(a);
    assert_eq!((simulation.wait_for_election()?, simulation.get_count("elections_by_pinned_backup")), (b, 1));
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.request_server_mode(a, tervol_api::ServerMode::Removed);
    simulation.request_server_mode(c, tervol_api::ServerMode::Removed);
    simulation.finish().map(drop)
}

/// The gateway and the controllers still reach A, so only B suspects it.
fn elect_pinned_backup_if_primary_reaches_no_server(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _], _) = start_absence(build_config(seed))?;
    for server in (0..simulation.get_config().server_count).filter(|server| *server != a) {
        simulation.cut_both_directions(Server(a), Server(server));
    }
    simulation.write_block(client, 0)?;
    assert_eq!(simulation.find_primary(0), Some(b));
    simulation.finish().map(drop)
}

/// No running process knows what was saved, and either disk may have lost the end of its log.
fn wait_for_absent_member_after_crash_of_both_others(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, c], expected) = start_absence(build_config(seed))?;
    simulation.restart_gateway();
    [a, b].into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    simulation.run_for(ELECTION_DURATION)?;
    assert_eq!(simulation.find_primary(0), None);
    simulation.start_server(c);
    assert_ne!(simulation.wait_for_election()?, c);
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.finish().map(drop)
}

fn elect_with_report_of_gateway_after_crash_of_both_others(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _], expected) = start_absence(build_config(seed))?;
    simulation.run_for(ELECTION_DURATION)?;
    [a, b].into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.write_block(client, 0)?;
    simulation.finish().map(drop)
}

fn elect_after_stop_of_both_others(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _], expected) = start_absence(build_config(seed))?;
    simulation.restart_gateway();
    [b, a].into_iter().try_for_each(|server| simulation.stop_server(server))?;
    [a, b].into_iter().for_each(|server| simulation.start_server(server));
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.finish().map(drop)
}

/// C has replayed the whole log, and the returned rule keeps the release from B.
fn start_release(config: SimulationConfig) -> Outcome<(Simulation, Client, [usize; 3], RuleId)> {
    let (mut simulation, client, servers @ [_, b, c], _) = start_absence(config)?;
    let rule = simulation.drop_appends_to(b);
    simulation.start_server(c);
    simulation
        .wait_until(TIMEOUT, "C has the log", |simulation| get_report(simulation).replaying_members.is_empty())?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_replica(b).pinned_epoch.is_some() && simulation.get_replica(c).is_confirmed);
    Ok((simulation, client, servers, rule))
}

pub fn wait_for_acknowledgment_of_release(seed: u64) -> Outcome {
    let (mut simulation, client, _, rule) = start_release(build_config(seed))?;
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION)?;
    assert_eq!(simulation.get_result(write), None);
    simulation.disable_rule(rule);
    simulation.wait_for_success(ABSENCE_DURATION, write)?;
    simulation.finish().map(drop)
}

/// A, C and the first gateway are cut off, while B is elected alone and serves another gateway with a new member.
pub fn withhold_read_that_only_the_other_backup_confirms(seed: u64) -> Outcome {
    let (mut simulation, old_client, [a, b, c], rule) = start_release(build_config(seed))?;
    let inside = [Server(a), Server(c), Gateway(0)];
    for outside in simulation.list_addresses().into_iter().filter(|address| !inside.contains(address)) {
        inside.into_iter().for_each(|address| simulation.cut_both_directions(address, outside));
    }
    simulation.disable_rule(rule);
    assert_eq!(simulation.wait_for_election()?, b);
    let client = simulation.attach_volume(1, 0, true)?;
    simulation.write_block(client, 0)?;
    simulation.submit_read(old_client, get_block_bytes(0));
    simulation.run_for(ABSENCE_DURATION)?;
    simulation.finish().map(drop)
}

/// B misses the release, and the whole next epoch.
pub fn ignore_pin_of_earlier_epoch(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], rule) = start_release(build_config(seed))?;
    simulation.isolate_node(Server(b));
    simulation.disable_rule(rule);
    simulation.stop_server(a)?;
    simulation.start_server(a);
    simulation.write_block(client, 0)?;
    simulation.restart_gateway();
    [a, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.reconnect_node(Server(b));
    simulation.run_for(ELECTION_DURATION)?;
    assert!(simulation.list_members(0).contains(&b) && simulation.find_primary(0).is_none());
    simulation.finish().map(drop)
}

/// B returns without its last records, and gets late copies of the earlier ones, including the pin.
pub fn ignore_pin_after_undetected_rollback(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(build_config(seed))?;
    simulation.run_for(ELECTION_DURATION)?;
    let unreported = simulation.add_rule(RuleAction::Drop, move |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        envelope.source == Server(b) && matches!(**request, ControlRequest::Heartbeat(_))
            || matches!(**request, ControlRequest::SuspectPrimary { .. })
    });
    let snapshot = simulation.snapshot_disk(b);
    let copies = simulation.add_rule(RuleAction::Copy, move |envelope| {
        envelope.destination == Server(b) && envelope.get_kind() == MessageKind::Append
    });
    simulation.crash_server(c, CrashKind::Process);
    write_missed_blocks(&mut simulation, client)?;
    simulation.disable_rule(copies);
    simulation.write_block(client, 0)?;
    simulation.pause_node(Server(a));
    simulation.restart_gateway();
    simulation.restore_disk(b, &snapshot);
    simulation.disable_rule(unreported);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B runs its replica", |simulation| simulation.inspect_replica(b, 0).is_some())?;
    simulation.pause_node(Controller);
    for envelope in simulation.take_held_messages(copies) {
        simulation.deliver_message(envelope);
        simulation.run_for(SETTLE_DURATION / 100)?;
    }
    assert!(!simulation.get_replica(b).header.is_suspect);
    let pinned_epoch = simulation.get_replica(b).pinned_epoch;
    simulation.resume_node(Controller);
    simulation.run_for(ELECTION_DURATION)?;
    assert_eq!((simulation.find_primary(0), pinned_epoch), (None, None));
    simulation.finish().map(drop)
}

/// The restored controllers know neither the pin nor the epoch in which B has succeeded A. C has missed that epoch, so
/// its replica stays unclaimed.
fn keep_saved_writes_after_restore_of_controllers(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c], _) = start_absence(build_config(seed))?;
    let survivor = simulation.get_cluster_state().clone();
    simulation.restart_server(a, CrashKind::Process);
    assert_eq!(simulation.wait_for_election()?, b);
    let expected = write_missed_blocks(&mut simulation, client)?;
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(Vec::new())?;
    simulation.start_server(c);
    simulation.start_controller_recovery(Some(&survivor), simulation.get_config().server_count)?;
    simulation.finish_controller_recovery()?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, MISSED_BLOCKS.end - 1)?, [expected]);
    simulation.wait_until_healthy(TIMEOUT)
}
