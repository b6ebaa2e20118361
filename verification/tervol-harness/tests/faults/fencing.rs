//! Primaries and gateways that were replaced, and writes that outlive their gateway.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use tervol_harness::faults::FaultOptions;
use tervol_harness::report::Outcome;
use tervol_harness::volume::{Operation, split_range};
use tervol_nbd::client::{ClientError, Command, NbdClient};
use tervol_protocol::{GuestReplyBody, Message, Operation as GuestOperation};

use crate::messages::find_operation;
use crate::scenario::*;

const EIO: u32 = 5;
const SECOND_GATEWAY: &str = "gateway-2";
const REPLY_ERROR_POLICY: u32 = (1 << 31) + 2;

#[test]
fn refuse_reads_and_writes_of_resumed_primary() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    let (proxy, old_primary) = (scenario.get_proxy(), &scenario.primary);
    let name = old_primary.clone();
    // The old primary learns neither of the new epoch, nor that the stream has a gap.
    let input_rule = proxy.drop_messages(move |envelope| {
        envelope.destination == name && !matches!(envelope.message, Message::Follower(_))
    });
    scenario.pause_node(old_primary)?;
    scenario.wait_for_failover(old_primary)?;
    scenario.volume.fill()?;

    let mut requests = input_rule.list_matches();
    requests.retain(|request| find_operation(request).is_some());
    let operations: Vec<_> = requests.iter().filter_map(find_operation).collect();
    assert!(operations.iter().any(|(_, operation)| matches!(operation, GuestOperation::Read { .. })));
    assert!(operations.iter().any(|(_, operation)| matches!(operation, GuestOperation::Write { .. })));
    let (name, first_sequence) = (old_primary.clone(), operations[0].0);
    let reply_rule = proxy.record_messages(move |envelope| {
        let Message::GuestReply(reply) = &envelope.message else { return false };
        envelope.source == name
            && matches!(reply.body, GuestReplyBody::Completed { sequence, .. } if sequence >= first_sequence)
    });
    let stale_counts = scenario.backups.each_ref().map(|backup| scenario.get_counter(backup, "stale_epoch_messages"));
    scenario.resume_node(old_primary)?;
    let request_count = |counter| scenario.get_counter(old_primary, counter);
    let (read_count, write_count) = (request_count("guest_reads")?, request_count("guest_writes")?);
    proxy.deliver_messages(&requests, TIMEOUT)?;

    // It starts the requests, but no backup confirms them.
    scenario.wait_for_counter(old_primary, "guest_reads", read_count + 1)?;
    scenario.wait_for_counter(old_primary, "guest_writes", write_count + 1)?;
    for (backup, stale_count) in scenario.backups.iter().zip(stale_counts) {
        scenario.wait_for_counter(backup, "stale_epoch_messages", stale_count? + 1)?;
    }
    thread::sleep(Duration::from_secs(2));
    drop(input_rule);
    scenario.wait_for_health()?;
    assert_eq!(reply_rule.take_matches().len(), 0);
    scenario.finish()
}

fn get_second_uri(scenario: &Scenario) -> Result<String> {
    Ok(scenario.run_tervol(&["volume", "uri", VOLUME, "--gateway", SECOND_GATEWAY])?.trim().to_owned())
}

/// A forced attach gives the volume to the second gateway. If `is_paused`, the first one resumes only afterwards.
fn check_forced_attachment(is_paused: bool) -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { gateway_count: 2, ..FaultOptions::default() })?;
    let second_uri = get_second_uri(&scenario)?;
    let refusal = NbdClient::connect(&second_uri).map(drop);
    assert!(matches!(refusal, Err(ClientError::ExportRefused { reply_type: REPLY_ERROR_POLICY, .. })), "{refusal:?}");
    scenario.wait_for_progress()?;

    let (mut sender, mut receiver) = scenario.volume.connect()?.split();
    if is_paused {
        scenario.pause_node(GATEWAY)?;
    }
    scenario.run_tervol(&["volume", "attach", VOLUME, "--gateway", SECOND_GATEWAY, "--force", "--allow-plain-name"])?;
    scenario.volume.uri = second_uri;
    let second_client = scenario.volume.connect()?;
    scenario.volume.fill()?;
    // No checked write has these bytes, so the final read-back would expose them.
    sender.send_request(1, Command::Write { offset: 0, data: &[0xee; 4096] })?;
    sender.send_request(2, Command::Read { offset: 4096, length: 4096 })?;
    if is_paused {
        scenario.resume_node(GATEWAY)?;
    }
    assert_eq!([receiver.receive_reply()?.error_code, receiver.receive_reply()?.error_code], [EIO; 2]);
    scenario.wait_for_counter(GATEWAY, "fenced_attachments", 1)?;

    let report = scenario.stop_load()?;
    assert!(report.count_samples(|outcome| outcome == Outcome::Failed { error_code: EIO }) > 0);
    assert_eq!(report.count_samples(|outcome| outcome == Outcome::Failed { error_code: EIO }), report.count_errors());
    scenario.volume.read_back()?;
    scenario.start_load()?;
    drop(second_client);
    scenario.finish()
}

#[test]
fn refuse_second_gateway_unless_forced() -> Result<()> {
    check_forced_attachment(false)
}

#[test]
fn refuse_reads_and_writes_of_resumed_gateway() -> Result<()> {
    check_forced_attachment(true)
}

#[test]
fn refuse_delayed_writes_of_crashed_gateway() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    for _ in 0..3 {
        let rule = scenario.get_proxy().drop_messages(|envelope| matches!(envelope.message, Message::GuestRequest(_)));
        thread::sleep(Duration::from_millis(300));
        scenario.kill_node(GATEWAY)?;
        let mut requests = rule.take_matches();
        let primary = scenario.get_primary()?;
        requests.retain(|request| request.destination == primary && find_operation(request).is_some());
        assert!(!requests.is_empty());
        assert!(scenario.stop_load()?.count_samples(|outcome| outcome == Outcome::Lost) > 0);

        // The client reconnects and overwrites everything. Then the old writes arrive, in their original order.
        scenario.start_node(GATEWAY)?;
        let client = scenario.volume.connect()?;
        scenario.volume.execute_requests(split_range(Operation::Write, 0..scenario.volume.size_bytes))?;
        let fenced_count = scenario.get_counter(&primary, "fenced_guest_requests")?;
        scenario.get_proxy().deliver_messages(&requests, TIMEOUT)?;
        scenario.wait_for_counter(&primary, "fenced_guest_requests", fenced_count + requests.len() as u64)?;
        scenario.volume.read_back()?;
        scenario.start_load()?;
        drop(client);
    }
    scenario.finish()
}

#[test]
fn reconnect_after_gateway_crashes() -> Result<()> {
    let mut scenario = Scenario::start(FaultOptions::default())?;
    for _ in 0..10 {
        scenario.restart_node(GATEWAY)?;
        scenario.wait_for_progress()?;
    }
    let report = scenario.stop_load()?;
    assert_eq!(report.volumes[0].disconnect_count, 10);
    assert_eq!(report.count_samples(|outcome| matches!(outcome, Outcome::Failed { .. })), 0);
    scenario.start_load()?;
    scenario.finish()
}
