//! The order and durability of single writes.

use tervol_protocol::{FollowerMessage, Lsn, Message};
use tervol_sim::{Address, CrashKind, FileKind, MessageKind, RuleAction, SimulationConfig, Violation, WriteFaultKind};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

define_tests!(
    refuse_write_from_earlier_epoch,
    expand_partial_write_from_uncommitted_one,
    wait_for_second_flush,
    save_write_that_backup_loses_after_acknowledgment,
    report_acknowledgment_of_damaged_backup_without_record
);

/// W1 is delayed on its way to A. B saves W1 and W2, A is elected again, and W1 arrives.
fn refuse_write_from_earlier_epoch(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let delay_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.destination == Address::Server(a) && envelope.get_kind() == MessageKind::GuestWrite
    });
    let first_write = simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_for_held_message(delay_rule)?;
    simulation.move_primary(b)?;
    simulation.wait_for_success(TIMEOUT, first_write)?;
    let expected = simulation.write_block(client, 1)?;
    simulation.move_primary(a)?;
    // Opens a stream that has carried no request, so that the sequence number of W1 is not yet used.
    simulation.run_for(SETTLE_DURATION)?;

    let lsn = simulation.get_last_lsn(a);
    simulation.release_messages(delay_rule);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!((simulation.find_primary(0), simulation.get_last_lsn(a)), (Some(a), lsn));
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// Two 512-byte writes to one block both get their LSNs before either commits.
fn expand_partial_write_from_uncommitted_one(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    let base_write = simulation.write_block(client, 0)?;
    let lsn = simulation.get_last_lsn(a);
    let append_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Append);
    // The first two share one read of the block; the third is expanded from the log.
    let mut writes = vec![simulation.submit_write(client, 0..512), simulation.submit_write(client, 512..1024)];
    simulation.run_for(SETTLE_DURATION / 10)?;
    writes.push(simulation.submit_write(client, 1024..1536));
    simulation.run_for(SETTLE_DURATION / 10)?;
    assert_eq!((simulation.get_replica(a).commit_lsn, simulation.get_last_lsn(a)), (lsn, Lsn(lsn.0 + 3)));

    simulation.release_messages(append_rule);
    writes.iter().try_for_each(|write| simulation.wait_for_success(TIMEOUT, *write))?;
    let expected: Vec<_> = writes.iter().map(|write| write.get_write_id()).chain([base_write]).collect();
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.finish().map(drop)
}

/// All members receive a write, and only A flushes it.
pub fn wait_for_second_flush(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    for backup in [b, c] {
        simulation
            .stall_disk(backup, |operation| matches!(operation, DiskOperation::Write { file: FileName::Wal, .. }));
    }
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!([b, c].map(|backup| simulation.get_last_lsn(backup)), [simulation.get_replica(a).durable_lsn; 2]);
    assert_eq!(simulation.get_result(write), None);
    simulation.resume_disk(b);
    simulation.wait_for_success(SETTLE_DURATION, write)?;
    simulation.finish().map(drop)
}

/// B and C flush a write that A has not flushed. Its data is damaged on B, whose recovery truncates it, and only then do the
/// acknowledgments arrive.
fn save_write_that_backup_loses_after_acknowledgment(seed: u64) -> Outcome {
    let mut config = SimulationConfig { audit_probability: 1.0, ..SimulationConfig::new(seed) };
    config.store.min_redirect_bytes = 8 << 10;
    let (mut simulation, client, [a, b, _]) = start_cluster(config)?;
    let previous_lsn = simulation.get_last_lsn(a);
    simulation.stall_disk(a, |_| true);
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Append);
    simulation.inject_write_fault(b, WriteFaultKind::Lost, FileKind::Data, u32::MAX);
    let write = simulation.submit_write(client, 0..16 << 10);
    simulation
        .wait_until(TIMEOUT, "both appends are held", |simulation| simulation.get_held_messages(rule).len() >= 2)?;
    simulation.pause_node(Address::Server(a));
    simulation.release_messages(rule);
    simulation.wait_until(TIMEOUT, "B flushes", |simulation| simulation.get_replica(b).durable_lsn > previous_lsn)?;
    simulation.run_for(SETTLE_DURATION / 10)?;
    simulation.inject_write_fault(b, WriteFaultKind::Lost, FileKind::Data, 0);
    simulation.restart_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "B truncates the write", |simulation| {
        simulation.inspect_replica(b, 0).is_some_and(|replica| replica.header.is_suspect)
    })?;
    assert_eq!(simulation.get_last_lsn(b), previous_lsn);
    let audit_count = simulation.get_count("audited_acknowledgments");
    simulation.resume_node(Address::Server(a));
    simulation.run_for(SETTLE_DURATION / 10)?;
    assert_eq!(simulation.get_count("audited_acknowledgments"), audit_count + 1);
    simulation.resume_disk(a);
    simulation.wait_for_success(TIMEOUT, write)?;
    assert_eq!(simulation.read_block(client, 0)?, [write.get_write_id()]);
    simulation.finish().map(drop)
}

/// Tests the checker: damage on B does not excuse a record that B has never flushed.
fn report_acknowledgment_of_damaged_backup_without_record(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.tolerate_corruption(b);
    simulation.stall_disk(a, |_| true);
    simulation.drop_appends_to(b);
    let previous_lsn = simulation.get_last_lsn(a);
    simulation.submit_write(client, get_block_bytes(1));
    let mut envelope = simulation.wait_for_message(TIMEOUT, move |envelope| {
        matches!(&envelope.message, Message::Follower(fenced) if matches!(
            fenced.body,
            FollowerMessage::Acknowledge(acknowledgment) if acknowledgment.durable_lsn > previous_lsn
        ))
    })?;
    let Message::Follower(fenced) = &mut envelope.message else { unreachable!("the predicate matches only followers") };
    (fenced.replica_id, envelope.source) = (simulation.find_replica_id(b, 0).unwrap(), Address::Server(b));
    simulation.restart_server(b, CrashKind::PowerLoss);
    simulation.deliver_message(envelope);
    let outcome = simulation.run_for(SETTLE_DURATION);
    assert!(matches!(outcome, Err(Violation::NotDurable { .. })), "seed={seed} outcome={outcome:?}");
    Ok(())
}
