//! One more event follows a learner's read-ahead, or the read of an earlier session.

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{BLOCKS_PER_REGION, ClusterVersion, ControlRequest, Message};
use tervol_sim::{
    Address, Client, CrashKind, FileKind, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig, WriteFaultKind,
};

use crate::divergence::verify_volume;
use crate::second_faults::*;
use crate::support::*;

define_tests!(
    repair_damage_ahead_of_the_read_ahead,
    read_again_after_restart_during_read_ahead,
    read_again_after_old_disk_during_read_ahead,
    repair_damage_behind_the_read_ahead_after_promotion,
    read_remaining_versions_after_catalog_change,
    keep_writes_after_election_during_promotion,
    finish_read_ahead_below_version_8,
    read_block_that_a_later_epoch_sends,
    keep_read_position_for_an_hour,
    read_again_after_a_day_without_progress,
    repair_image_table_while_clones_catch_up,
    keep_last_backup_after_restart_of_learner_and_primary,
);

/// It lies in region 0, and no scenario writes it after the start.
const FIRST_READ_BLOCK: u64 = 9;

fn get_crash_kind(seed: u64) -> CrashKind {
    [CrashKind::Process, CrashKind::PowerLoss][(seed / 4 % 2) as usize]
}

/// Returns the absent member and the learner, which has read a third of its blocks.
fn start_read_ahead(seed: u64) -> Outcome<(Simulation, Client, [usize; 2])> {
    let role = [Role::Backup, Role::Primary][(seed % 2) as usize];
    let (mut simulation, client, servers @ [_, learner]) = crash_second_server(seed, Session::CatchUp, role)?;
    simulation.submit_write(client, get_block_bytes(4));
    let end_bytes = simulation.get_read_bytes(learner) + DATA_BYTES / 3;
    simulation.wait_until(TIMEOUT, "C reads ahead", |simulation| simulation.get_read_bytes(learner) > end_bytes)?;
    assert_eq!(simulation.list_learners(0), [learner]);
    Ok((simulation, client, servers))
}

/// With some seeds, `absent_server` returns only after the promotion.
fn finish_session(simulation: &mut Simulation, seed: u64, [absent_server, learner]: [usize; 2]) -> Outcome {
    let returns_first = (seed / 2).is_multiple_of(2);
    if returns_first {
        simulation.start_server(absent_server);
    }
    simulation.wait_for_promotion(learner)?;
    if !returns_first {
        simulation.start_server(absent_server);
    }
    simulation.wait_until_healthy(TIMEOUT)
}

fn repair_damage_ahead_of_the_read_ahead(seed: u64) -> Outcome {
    let (mut simulation, _, servers @ [_, learner]) = start_read_ahead(seed)?;
    assert!(simulation.corrupt_block(learner, 0, LAST_BLOCK));
    finish_session(&mut simulation, seed, servers)?;
    assert!(simulation.get_server_counters(learner).repairs > 0);
    simulation.finish().map(drop)
}

fn read_again_after_restart_during_read_ahead(seed: u64) -> Outcome {
    let (mut simulation, _, servers @ [_, learner]) = start_read_ahead(seed)?;
    simulation.crash_server(learner, get_crash_kind(seed));
    assert!(simulation.corrupt_block(learner, 0, FIRST_READ_BLOCK));
    simulation.start_server(learner);
    finish_session(&mut simulation, seed, servers)?;
    assert!(simulation.get_server_counters(learner).repairs > 0);
    simulation.finish().map(drop)
}

fn read_again_after_old_disk_during_read_ahead(seed: u64) -> Outcome {
    let (mut simulation, _, servers @ [_, learner]) = start_read_ahead(seed)?;
    let snapshot = simulation.snapshot_disk(learner);
    simulation.run_for(ABSENCE)?;
    match seed / 4 % 2 {
        0 => simulation.restore_disk(learner, &snapshot),
        _ => simulation.wipe_disk(learner),
    }
    simulation.start_server(learner);
    finish_session(&mut simulation, seed, servers)?;
    simulation.finish().map(drop)
}

fn repair_damage_behind_the_read_ahead_after_promotion(seed: u64) -> Outcome {
    let (mut simulation, client, servers @ [_, learner]) = start_read_ahead(seed)?;
    assert!(simulation.corrupt_block(learner, 0, FIRST_READ_BLOCK));
    simulation.tolerate_corruption(learner);
    finish_session(&mut simulation, seed, servers)?;
    // On this slow disk, the repair's read would wait behind those of the verification.
    simulation.wait_until(TIMEOUT, "the restarted member is verified", |simulation| {
        simulation.inspect_replica(servers[0], 0).is_some_and(|replica| replica.is_verified)
    })?;
    simulation.move_primary(learner)?;
    simulation.read_block(client, FIRST_READ_BLOCK)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_server_counters(learner).repairs > 0);
    simulation.finish().map(drop)
}

/// Only a snapshot has C's damaged version. The commits resume during the read-ahead, with a trim and a change of the catalog.
fn read_remaining_versions_after_catalog_change(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_filled_cluster(seed)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    assert!(simulation.corrupt_block(c, 0, LAST_BLOCK));
    simulation.write_blocks(client, [FIRST_READ_BLOCK, LAST_BLOCK])?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "second")?;
    start_session(&mut simulation, client, c, Session::CatchUp)?;
    simulation.run_for(ABSENCE / 2)?;
    let absent_server = [a, b][(seed % 2) as usize];
    simulation.crash_server(absent_server, get_crash_kind(seed));
    let trim = simulation.submit_trim(client, 0..get_block_bytes(LAST_BLOCK).end);
    simulation.run_for(2 * ABSENCE)?;
    simulation.start_server(absent_server);
    simulation.wait_for_success(TIMEOUT, trim)?;
    assert_eq!(simulation.list_learners(0), [c]);
    simulation.release_client(client);
    simulation.run_for(SETTLE_DURATION)?;
    match seed / 2 % 2 {
        0 => simulation.change_snapshots(0, SnapshotCommandKind::Delete, "second")?,
        _ => simulation.change_snapshots(0, SnapshotCommandKind::Rollback, "first")?,
    }
    simulation.wait_for_promotion(c)?;
    assert!(simulation.get_server_counters(c).repairs > 0);
    simulation.finish().map(drop)
}

/// The sole member restarts while the controller may still accept its proposal.
fn keep_writes_after_election_during_promotion(seed: u64) -> Outcome {
    let (mut simulation, client, servers) = start_read_ahead(seed)?;
    let rule = simulation.add_rule(RuleAction::Hold, |envelope| {
        matches!(&envelope.message, Message::ControlRequest(request)
            if matches!(&**request, ControlRequest::ProposeMembers(proposal) if proposal.proof.is_some()))
    });
    simulation.wait_for_held_message(rule)?;
    let primary = simulation.find_primary(0).expect("a primary has proposed");
    simulation.restart_server(primary, get_crash_kind(seed));
    simulation.run_for(Duration::from_millis(seed % 7 * 20))?;
    simulation.release_messages(rule);
    simulation.disable_rule(rule);
    simulation.write_block(client, 5)?;
    finish_session(&mut simulation, seed, servers)?;
    simulation.finish().map(drop)
}

fn finish_read_ahead_below_version_8(seed: u64) -> Outcome {
    let config = SimulationConfig { initial_cluster_version: ClusterVersion(7), ..SimulationConfig::new(seed) };
    let (mut simulation, client, [a, _, c]) = fill_cluster(config)?;
    assert!(simulation.corrupt_block(c, 0, LAST_BLOCK));
    start_session(&mut simulation, client, c, Session::CatchUp)?;
    simulation.submit_write(client, get_block_bytes(2));
    simulation.run_for(Duration::from_micros(seed % 10 * 300))?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.write_block(client, 3)?;
    assert!(simulation.get_server_counters(c).repairs > 0);
    simulation.start_server(a);
    simulation.finish().map(drop)
}

/// C has read and proved all blocks, and is then isolated until its session has ended. The rule keeps it incomplete.
fn isolate_proved_learner(seed: u64) -> Outcome<(Simulation, Client, [usize; 3], RuleId)> {
    let (mut simulation, client, servers @ [_, _, c]) = start_filled_cluster(seed)?;
    start_session(&mut simulation, client, c, Session::CatchUp)?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::CompleteRebuild);
    simulation.wait_until(TIMEOUT, "C has proved its blocks", |simulation| {
        simulation.get_replica(c).coverage.verified_region > LAST_BLOCK / BLOCKS_PER_REGION
    })?;
    simulation.isolate_node(Address::Server(c));
    simulation.wait_until(TIMEOUT, "the session ends", |simulation| simulation.find_session(c).is_none())?;
    Ok((simulation, client, servers, rule))
}

/// The disk loses the base lane's write into a region that is already read.
pub fn read_block_that_a_later_epoch_sends(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c], rule) = isolate_proved_learner(seed)?;
    simulation.write_block(client, FIRST_READ_BLOCK)?;
    simulation.move_primary(b)?;
    simulation.inject_write_fault(c, WriteFaultKind::Lost, FileKind::Data, 1);
    simulation.disable_rule(rule);
    simulation.reconnect_node(Address::Server(c));
    simulation.wait_for_promotion(c)?;
    let damaged_read_count = simulation.get_server_counters(c).damaged_reads;
    simulation.finish()?;
    assert!(damaged_read_count > 0);
    Ok(())
}

/// Returns the bytes that C reads after an isolation of `duration`.
fn count_bytes_read_after_isolation(seed: u64, duration: Duration) -> Outcome<u64> {
    let (mut simulation, _, [_, _, c], rule) = isolate_proved_learner(seed)?;
    let start_bytes = simulation.get_read_bytes(c);
    simulation.advance_clock(Address::Server(c), duration);
    simulation.disable_rule(rule);
    simulation.reconnect_node(Address::Server(c));
    simulation.wait_for_promotion(c)?;
    let read_bytes = simulation.get_read_bytes(c) - start_bytes;
    simulation.finish().map(|_| read_bytes)
}

fn keep_read_position_for_an_hour(seed: u64) -> Outcome {
    let read_bytes = count_bytes_read_after_isolation(seed, Duration::from_secs(3600))?;
    assert!(read_bytes < DATA_BYTES / 4, "read_bytes={read_bytes}");
    Ok(())
}

fn read_again_after_a_day_without_progress(seed: u64) -> Outcome {
    let read_bytes = count_bytes_read_after_isolation(seed, Duration::from_secs(24 * 3600))?;
    assert!(read_bytes >= DATA_BYTES, "read_bytes={read_bytes}");
    Ok(())
}

/// The image's volume and its clones get its regions again, while other clones still read them.
fn repair_image_table_while_clones_catch_up(seed: u64) -> Outcome {
    let (mut simulation, c) = evict_clones(seed, 3)?;
    simulation.start_server(c);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.run_for(READ_DURATION / 10 * (seed % 10) as u32)?;
    assert!(simulation.corrupt_table(c, 0));
    // At the earlier rate, the queued reads of four replicas would wait long enough to count as a hung disk.
    simulation.limit_data_reads(8 * DATA_BYTES);
    simulation.wait_until_healthy(4 * TIMEOUT)?;
    verify_volume(&mut simulation)?;
    simulation.finish().map(drop)
}

/// C recovers a record whose commit it has not stored, so its disk may be ahead of B's base.
fn keep_last_backup_after_restart_of_learner_and_primary(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_filled_cluster(seed)?;
    start_session(&mut simulation, client, c, Session::CatchUp)?;
    let last_lsn = simulation.get_last_lsn(a);
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.destination == Address::Server(a) && envelope.get_kind() == MessageKind::Acknowledgment
    });
    let write = simulation.submit_write(client, get_block_bytes(2));
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_last_lsn(b).min(simulation.get_last_lsn(c)) > last_lsn);
    simulation.crash_server(a, CrashKind::Process);
    simulation.restart_server(c, CrashKind::Process);
    simulation.disable_rule(rule);
    simulation.run_for(2 * ABSENCE)?;
    assert_eq!(simulation.list_members(0).len(), 2, "the last backup is evicted before the learner's read");
    simulation.start_server(a);
    simulation.wait_for_success(ABSENCE, write)?;
    simulation.finish().map(drop)
}
