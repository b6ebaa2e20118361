//! A member's content is wrong although its checksums pass, or a former member fails its proof through no loss of data.

use tervol_protocol::{ControlRequest, Message, ReplicaDifference, VerifyOutcome};
use tervol_sim::{Client, CrashKind, Envelope, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    name_and_rebuild_member_in_minority,
    keep_returning_backup_that_differs_from_wrong_primary,
    keep_former_member_with_read_errors,
    promote_no_copy_of_wrong_primary,
    promote_no_unwitnessed_copy_of_wrong_primary,
);

/// The blocks are in the data files. No acknowledgment is audited, because an audit refuses a member with wrong content.
fn start_three_servers(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    let (mut simulation, client, servers) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    Ok((simulation, client, servers))
}

pub fn find_verify_outcome(envelope: &Envelope) -> Option<&VerifyOutcome> {
    let Message::ControlRequest(request) = &envelope.message else { return None };
    let ControlRequest::VerifyReport(report) = &**request else { return None };
    report.outcome.as_ref()
}

fn name_and_rebuild_member_in_minority(seed: u64) -> Outcome {
    let (mut simulation, _, servers) = start_three_servers(seed)?;
    let server = servers[seed as usize % 3];
    let expected = ReplicaDifference { replica_id: simulation.get_replica(server).replica_id, regions: 0..1 };
    assert!(simulation.corrupt_block_undetectably(server, 0, 0));
    simulation.tolerate_corruption(server);
    assert!(simulation.request_verification(0));
    let report = simulation.wait_for_message(TIMEOUT, |envelope| find_verify_outcome(envelope).is_some())?;
    let Some(VerifyOutcome::Different { differences, .. }) = find_verify_outcome(&report) else { panic!("{report}") };
    assert_eq!(differences, &[expected]);
    simulation.finish().map(drop)
}

/// B returns with an old disk, so its proof reads all data.
fn keep_returning_backup_that_differs_from_wrong_primary(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_three_servers(seed)?;
    let (replica_id, old_disk) = (simulation.find_replica_id(b, 0), simulation.snapshot_disk(b));
    simulation.restart_server(b, CrashKind::Process);
    simulation.run_for(TIMEOUT / 10)?;
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.restore_disk(b, &old_disk);
    simulation.start_server(b);
    simulation.run_for(TIMEOUT / 2)?;
    assert!(simulation.get_server_counters(a).digest_mismatches > 0);
    assert_eq!(simulation.find_replica_id(b, 0), replica_id);
    simulation.finish().map(drop)
}

fn keep_former_member_with_read_errors(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_three_servers(seed)?;
    let replica_id = simulation.find_replica_id(b, 0);
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.write_block(client, 1)?;
    simulation.start_server(b);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    let mismatch_rule = simulation.add_rule(RuleAction::Copy, is_digest_mismatch);
    simulation.fail_next_reads(b, u32::MAX);
    simulation.run_for(TIMEOUT / 2)?;
    let mut reports = simulation.take_held_messages(mismatch_rule);
    simulation.disable_rule(mismatch_rule);
    reports.dedup_by(|report, previous| report.message == previous.message);
    assert!(reports.len() > 3 && simulation.get_server_counters(a).digest_mismatches > 3);
    assert_eq!(simulation.find_replica_id(b, 0), replica_id);
    simulation.finish().map(drop)
}

/// That copy and A would outvote B. Nothing shows which member is right, so an operator replaces A's disk.
fn promote_no_copy_of_wrong_primary(seed: u64) -> Outcome {
    let (mut simulation, _, [a, _, c]) = start_three_servers(seed)?;
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 6)?;
    assert!(simulation.get_server_counters(a).digest_mismatches > 0 && !simulation.list_members(0).contains(&c));
    simulation.wipe_disk(a);
    simulation.finish().map(drop)
}

/// As above, but B is down during the copy, so C gets A's wrong block.
fn copy_wrong_primary_without_witness(simulation: &mut Simulation, [a, b, c]: [usize; 3]) -> Outcome {
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.pause_node(tervol_sim::Address::Server(b));
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 2)
}

fn promote_no_unwitnessed_copy_of_wrong_primary(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_three_servers(seed)?;
    let outcome = copy_wrong_primary_without_witness(&mut simulation, members);
    let test = || outcome.map_err(|violation| anyhow::anyhow!("{violation:?}"));
    tervol_harness::known_issue::expect_known_failure("occasion: \"at its promotion\"", test).unwrap();
    Ok(())
}
