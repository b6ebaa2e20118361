//! A second server fails while a learner copies or reads its blocks.

use std::time::Duration;

use tervol_api::BaseSource;
use tervol_controller::SnapshotCommandKind;
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, Message, PrimaryMessage, REGION_BYTES};
use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::divergence::verify_volume;
use crate::support::*;

define_tests!(
    serve_after_restart_of_backup_during_catch_up,
    serve_after_restart_of_primary_during_catch_up,
    serve_after_restart_of_backup_during_copy,
    serve_after_restart_of_primary_during_copy,
    finish_catch_up_without_the_backup,
    finish_catch_up_without_the_primary,
    finish_copy_without_the_backup,
    finish_copy_without_the_primary,
    repair_damage_that_the_read_ahead_finds,
    keep_read_position_across_elections_and_sessions,
    read_all_blocks_after_second_eviction,
    start_session_with_commit_that_only_the_learner_knows,
    take_over_base_lane_after_disconnect_of_backup,
    share_image_read_among_clones,
    repair_image_block_for_all_clones,
    read_image_again_in_later_session,
);

const REGION_COUNT: u64 = 32;
/// The largest digest covers one allocated region, so the pending digests are a small part of the volume.
const REGION_STRIDE: u64 = 256;
const BYTES_PER_REGION: u64 = 16 * BLOCK_BYTES;
pub const DATA_BYTES: u64 = REGION_COUNT * BYTES_PER_REGION;
/// The time that a disk needs to read the volume.
pub const READ_DURATION: Duration = Duration::from_secs(8);
pub const ABSENCE: Duration = Duration::from_secs(2);
pub const LAST_BLOCK: u64 = (REGION_COUNT - 1) * REGION_STRIDE * BLOCKS_PER_REGION;

#[derive(Clone, Copy, PartialEq)]
pub enum Session {
    CatchUp,
    Copy,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Primary,
    Backup,
}

pub fn start_filled_cluster(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    fill_cluster(SimulationConfig::new(seed))
}

/// No audit runs, because some scenarios damage a member.
pub fn fill_cluster(config: SimulationConfig) -> Outcome<(Simulation, Client, [usize; 3])> {
    let config = SimulationConfig {
        server_count: 3,
        volume_bytes: REGION_COUNT * REGION_STRIDE * REGION_BYTES,
        audit_probability: 0.0,
        ..config
    };
    let (mut simulation, client, servers) = start_cluster(config)?;
    for offset in (0..DATA_BYTES).step_by(4 * BLOCK_BYTES as usize) {
        let start = offset / BYTES_PER_REGION * REGION_STRIDE * REGION_BYTES + offset % BYTES_PER_REGION;
        simulation.write_bytes(client, start..start + 4 * BLOCK_BYTES)?;
    }
    simulation.run_for(TIMEOUT / 10)?;
    simulation.limit_data_reads(DATA_BYTES / READ_DURATION.as_secs());
    Ok((simulation, client, servers))
}

/// Returns once `learner` has started its session.
pub fn start_session(simulation: &mut Simulation, client: Client, learner: usize, session: Session) -> Outcome {
    simulation.crash_server(learner, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "the learner is evicted", |simulation| simulation.list_learners(0) == [learner])?;
    simulation.write_block(client, 1)?;
    if session == Session::Copy {
        simulation.wipe_disk(learner);
    }
    simulation.start_server(learner);
    simulation.wait_for_kind(MessageKind::RebuildStarted).map(drop)
}

/// Crashes the member with `role` during a write, after a seed-dependent part of the session. Returns that member and the learner.
pub fn crash_second_server(seed: u64, session: Session, role: Role) -> Outcome<(Simulation, Client, [usize; 2])> {
    let (mut simulation, client, [a, b, c]) = start_filled_cluster(seed)?;
    start_session(&mut simulation, client, c, session)?;
    simulation.run_for(Duration::from_millis(100 + seed % 5 * 200))?;
    let server = if role == Role::Primary { a } else { b };
    simulation.write_block(client, 2)?;
    simulation.submit_write(client, get_block_bytes(3));
    simulation.run_for(Duration::from_micros(seed % 10 * 100))?;
    simulation.crash_server(server, CrashKind::Process);
    Ok((simulation, client, [server, c]))
}

fn check_wait_for_restart(seed: u64, session: Session, role: Role) -> Outcome {
    let (mut simulation, client, [server, learner]) = crash_second_server(seed, session, role)?;
    let write = simulation.submit_write(client, get_block_bytes(4));
    simulation.run_for(ABSENCE)?;
    simulation.start_server(server);
    simulation.wait_for_success(Duration::from_secs(1), write)?;
    assert_eq!((simulation.get_count("single_member_sets"), simulation.list_learners(0)), (0, vec![learner]));
    simulation.finish().map(drop)
}

fn serve_after_restart_of_backup_during_catch_up(seed: u64) -> Outcome {
    check_wait_for_restart(seed, Session::CatchUp, Role::Backup)
}

fn serve_after_restart_of_primary_during_catch_up(seed: u64) -> Outcome {
    check_wait_for_restart(seed, Session::CatchUp, Role::Primary)
}

fn serve_after_restart_of_backup_during_copy(seed: u64) -> Outcome {
    check_wait_for_restart(seed, Session::Copy, Role::Backup)
}

fn serve_after_restart_of_primary_during_copy(seed: u64) -> Outcome {
    check_wait_for_restart(seed, Session::Copy, Role::Primary)
}

/// The eviction must follow the learner's reads, which overlap with the copy.
fn check_wait_for_learner(seed: u64, session: Session, role: Role) -> Outcome {
    let (mut simulation, client, [server, learner]) = crash_second_server(seed, session, role)?;
    let (write, start_time) = (simulation.submit_write(client, get_block_bytes(4)), simulation.get_time());
    simulation.wait_until(TIMEOUT, "the server is evicted", |simulation| simulation.list_members(0).len() == 1)?;
    let read_bytes = simulation.get_read_bytes(learner);
    simulation.wait_for_success(TIMEOUT, write)?;
    let (wait, late_bytes) = (simulation.get_time() - start_time, simulation.get_read_bytes(learner) - read_bytes);
    assert!(wait < READ_DURATION * 7 / 4 && late_bytes < DATA_BYTES / 6, "wait={wait:?} late_bytes={late_bytes}");
    simulation.start_server(server);
    simulation.finish().map(drop)
}

fn finish_catch_up_without_the_backup(seed: u64) -> Outcome {
    check_wait_for_learner(seed, Session::CatchUp, Role::Backup)
}

fn finish_catch_up_without_the_primary(seed: u64) -> Outcome {
    check_wait_for_learner(seed, Session::CatchUp, Role::Primary)
}

fn finish_copy_without_the_backup(seed: u64) -> Outcome {
    check_wait_for_learner(seed, Session::Copy, Role::Backup)
}

fn finish_copy_without_the_primary(seed: u64) -> Outcome {
    check_wait_for_learner(seed, Session::Copy, Role::Primary)
}

/// B is gone before C's session starts, so no digest commits until C has read everything.
pub fn repair_damage_that_the_read_ahead_finds(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_filled_cluster(seed)?;
    assert!(simulation.corrupt_block(c, 0, LAST_BLOCK));
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.crash_server(b, CrashKind::Process);
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.start_server(c);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_members(0).len() == 1)?;
    let repair_count = simulation.get_server_counters(c).repairs;
    simulation.wait_for_success(TIMEOUT, write)?;
    assert!(repair_count > 0);
    simulation.start_server(b);
    simulation.finish().map(drop)
}

fn keep_read_position_across_elections_and_sessions(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_filled_cluster(seed)?;
    start_session(&mut simulation, client, c, if seed.is_multiple_of(3) { Session::Copy } else { Session::CatchUp })?;
    let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::CompleteRebuild);
    simulation.wait_until(TIMEOUT, "C has proved its blocks", |simulation| {
        simulation.get_replica(c).coverage.verified_region > LAST_BLOCK / BLOCKS_PER_REGION
    })?;
    let read_bytes = simulation.get_read_bytes(c);
    simulation.move_primary(b)?;
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.restart_session(c)?;
    simulation.restart_session(c)?;
    simulation.disable_rule(rule);
    simulation.wait_for_promotion(c)?;
    let late_bytes = simulation.get_read_bytes(c) - read_bytes;
    assert!(late_bytes < DATA_BYTES / 4, "late_bytes={late_bytes}");
    simulation.finish().map(drop)
}

/// C's process has read all blocks for an earlier promotion.
pub fn read_all_blocks_after_second_eviction(seed: u64) -> Outcome {
    let (mut simulation, client, [_, _, c]) = start_filled_cluster(seed)?;
    start_session(&mut simulation, client, c, Session::CatchUp)?;
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.corrupt_block(c, 0, LAST_BLOCK));
    simulation.pause_node(Address::Server(c));
    simulation.write_block(client, 1)?;
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    simulation.resume_node(Address::Server(c));
    simulation.wait_for_promotion(c)?;
    assert!(simulation.get_server_counters(c).repairs > 0);
    simulation.finish().map(drop)
}

/// B has the last write, but only C has heard of its commit.
fn start_session_with_commit_that_only_the_learner_knows(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_filled_cluster(seed)?;
    start_session(&mut simulation, client, c, Session::CatchUp)?;
    let last_lsn = simulation.get_last_lsn(a);
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.destination == Address::Server(b)
            && matches!(&envelope.message, Message::Primary(fenced)
                if matches!(&fenced.body, PrimaryMessage::Append(append) if append.commit_lsn > last_lsn))
    });
    simulation.submit_write(client, get_block_bytes(2));
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_replica(c).applied_lsn > simulation.get_replica(b).commit_lsn);
    simulation.crash_server(a, CrashKind::Process);
    simulation.disable_rule(rule);
    let write = simulation.submit_write(client, get_block_bytes(3));
    simulation.run_for(2 * ABSENCE)?;
    assert_eq!(simulation.get_replica(c).coverage.session.epoch, simulation.get_volume_config(0).epoch);
    simulation.start_server(a);
    simulation.wait_for_success(Duration::from_secs(1), write)?;
    assert_eq!(simulation.get_count("single_member_sets"), 0);
    simulation.finish().map(drop)
}

/// The reset loses B's chunks. A takes over long before the lane's timeout.
fn take_over_base_lane_after_disconnect_of_backup(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_cluster_with_source(SimulationConfig::new(seed), BaseSource::Backup)?;
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(b) && envelope.get_kind() == MessageKind::BaseChunk
    });
    let learner = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(rule)?;
    simulation.reset_connection(Address::Server(b), Address::Server(learner));
    simulation.run_for(2 * SETTLE_DURATION)?;
    assert!(simulation.list_members(0).contains(&learner));
    simulation.disable_rule(rule);
    simulation.finish().map(drop)
}

/// Returns C too, whose server is down and whose replicas are all evicted. Each clone has overwritten another block.
pub fn evict_clones(seed: u64, clone_count: usize) -> Outcome<(Simulation, usize)> {
    let (mut simulation, _, [_, _, c]) = start_filled_cluster(seed)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "image")?;
    for block in 0..clone_count as u64 {
        let clone = simulation.clone_volume(0, "image")?;
        let client = simulation.attach_volume(1, clone, false)?;
        simulation.write_block(client, block)?;
    }
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| {
        (0..=clone_count).all(|volume| simulation.list_learners(volume) == [c])
    })?;
    Ok((simulation, c))
}

/// There are more clones than slots.
fn share_image_read_among_clones(seed: u64) -> Outcome {
    let (mut simulation, c) = evict_clones(seed, 10)?;
    let read_bytes = simulation.get_read_bytes(c);
    simulation.start_server(c);
    simulation.wait_until_healthy(TIMEOUT)?;
    let read_bytes = simulation.get_read_bytes(c) - read_bytes;
    assert!((DATA_BYTES..DATA_BYTES * 3 / 2).contains(&read_bytes), "read_bytes={read_bytes}");
    simulation.finish().map(drop)
}

/// The audit of each promotion reads that block.
fn repair_image_block_for_all_clones(seed: u64) -> Outcome {
    let (mut simulation, c) = evict_clones(seed, 3)?;
    assert!(simulation.corrupt_block(c, 0, LAST_BLOCK));
    simulation.start_server(c);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_count("promotions_of_damaged_disks"), 0);
    simulation.finish().map(drop)
}

/// The image is damaged after the source's session has read it, and before that of the clone starts.
pub fn read_image_again_in_later_session(seed: u64) -> Outcome {
    let (mut simulation, c) = evict_clones(seed, 1)?;
    let clone_id = simulation.get_volume_config(1).volume_id;
    let rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.get_kind() == MessageKind::StartRebuild && envelope.message.find_volume_id() == Some(clone_id)
    });
    simulation.start_server(c);
    simulation.wait_for_promotion(c)?;
    assert!(simulation.corrupt_block(c, 0, LAST_BLOCK));
    simulation.tolerate_corruption(c);
    simulation.disable_rule(rule);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.get_server_counters(c).repairs > 0);
    // The clone has repaired only its own replica.
    verify_volume(&mut simulation)?;
    simulation.finish().map(drop)
}
