//! Data or its address is corrupted on a disk, or in memory between the gateway and a replica.

use std::sync::Arc;

use tervol_protocol::{BLOCK_BYTES, GuestRequestBody, Message, Operation, PrimaryMessage, RecordBody};
use tervol_sim::{Address, CrashKind, Envelope, MessageKind, RuleAction, SimulationConfig};

use crate::support::*;

define_tests!(
    repair_block_that_keeps_its_crc,
    resend_write_with_corrupt_offset,
    refuse_corrupt_append,
    replace_primary_with_corrupt_record
);

pub fn repair_block_that_keeps_its_crc(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    // The primary must serve the read from its own copy.
    config.replication_limits.hedged_read_percent = 0;
    let (mut simulation, client, [a, ..]) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    assert!(simulation.corrupt_block_keeping_crc(a, 0, 0));
    simulation.read_block(client, 0)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_server_counters(a).repairs > 0);
    simulation.finish().map(drop)
}

pub fn resend_write_with_corrupt_offset(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::GuestWrite);
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_for_held_message(rule)?;
    simulation.disable_rule(rule);
    let mut envelope = simulation.take_held_messages(rule).remove(0);
    let Message::GuestRequest(request) = &mut envelope.message else { unreachable!() };
    let GuestRequestBody::Operation { operation: Operation::Write { offset, .. }, .. } = &mut request.body else {
        unreachable!()
    };
    *offset += BLOCK_BYTES;
    simulation.deliver_message(envelope);
    simulation.wait_for_success(TIMEOUT, write)?;
    simulation.read_block(client, 2)?;
    assert_eq!(simulation.read_block(client, 1)?, [write.get_write_id()]);
    assert_eq!(simulation.get_server_counters(a).corrupt_payloads, 1);
    simulation.finish().map(drop)
}

fn has_records(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::Primary(fenced)
        if matches!(&fenced.body, PrimaryMessage::Append(append) if !append.records.is_empty()))
}

/// B gets a flipped bit and C another block index. Neither acknowledges the write before its retransmission.
pub fn refuse_corrupt_append(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let lsn = simulation.get_last_lsn(a);
    let rule = simulation.add_rule(RuleAction::Hold, has_records);
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation
        .wait_until(TIMEOUT, "both appends are held", |simulation| simulation.get_held_messages(rule).len() == 2)?;
    for mut envelope in simulation.take_held_messages(rule) {
        let Message::Primary(fenced) = &mut envelope.message else { unreachable!() };
        let PrimaryMessage::Append(append) = &mut fenced.body else { unreachable!() };
        let RecordBody::Write { first_block, payload } = &mut Arc::make_mut(&mut append.records[0]).body else {
            unreachable!()
        };
        if envelope.destination == Address::Server(b) {
            payload.data = [&[payload.data[0] ^ 1], &payload.data[1..]].concat().into();
        } else {
            *first_block += 1;
        }
        simulation.deliver_message(envelope);
    }
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!((simulation.get_result(write), [b, c].map(|backup| simulation.get_last_lsn(backup))), (None, [lsn; 2]));
    assert_eq!([a, b, c].map(|server| simulation.get_server_counters(server).corrupt_payloads), [0, 1, 1]);
    simulation.release_messages(rule);
    simulation.wait_for_success(SETTLE_DURATION, write)?;
    simulation.finish().map(drop)
}

/// A wins the election through a record that no backup accepts.
fn replace_primary_with_corrupt_record(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.append_corrupt_record(a, 0)?;
    [a, b, c].into_iter().for_each(|server| simulation.restart_server(server, CrashKind::Process));
    simulation.read_block(client, 0)?;
    assert!(simulation.get_server_counters(a).corrupt_payloads > 0 && simulation.find_primary(0) != Some(a));
    simulation.finish().map(drop)
}
