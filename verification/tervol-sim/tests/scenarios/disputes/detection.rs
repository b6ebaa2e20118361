//! A difference that a comparison has found is not forgotten, and does not hide further ones.

use tervol_protocol::{ControlRequest, Message, SessionEndReason};
use tervol_sim::{RuleAction, RuleId};

use super::*;
use crate::mismatches::find_verify_outcome;

define_tests!(
    store_dispute_before_verification_reports_it,
    store_dispute_before_session_reports_it,
    keep_unreported_dispute_across_restart_of_primary,
    dispute_every_region_in_which_members_differ,
);

fn drop_dispute_requests(simulation: &mut Simulation) -> RuleId {
    simulation.add_rule(RuleAction::Drop, |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        matches!(**request, ControlRequest::SetDisputes { .. })
    })
}

/// Ends `drop_rule` at the first message of `report_rule`, or after 6 s. The primary restarts right after that message.
fn restart_primary_after_report(simulation: &mut Simulation, drop_rule: RuleId, report_rule: RuleId) -> Outcome {
    simulation.run_for(TIMEOUT / 10)?;
    simulation.disable_rule(drop_rule);
    simulation.wait_for_held_message(report_rule)?;
    simulation.restart_server(simulation.find_primary(0).unwrap(), CrashKind::Process);
    Ok(())
}

fn store_dispute_before_verification_reports_it(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_without_audits(seed, 3)?;
    let drop_rule = drop_dispute_requests(&mut simulation);
    let report_rule = simulation.add_rule(RuleAction::Copy, |envelope| find_verify_outcome(envelope).is_some());
    start_dispute_between_members(&mut simulation, members)?;
    restart_primary_after_report(&mut simulation, drop_rule, report_rule)?;
    assert_region_refused(&mut simulation, client)
}

fn store_dispute_before_session_reports_it(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_without_audits(seed, 3)?;
    let drop_rule = drop_dispute_requests(&mut simulation);
    let report_rule = simulation.add_rule(RuleAction::Copy, |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        matches!(**request, ControlRequest::SessionEnded { reason: SessionEndReason::UnconfirmedMismatch { .. }, .. })
    });
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.wipe_disk(c);
    simulation.start_server(c);
    restart_primary_after_report(&mut simulation, drop_rule, report_rule)?;
    simulation.crash_server(c, CrashKind::Process);
    assert_region_refused(&mut simulation, client)
}

fn keep_unreported_dispute_across_restart_of_primary(seed: u64) -> Outcome {
    let (mut simulation, _, members @ [a, ..]) = start_without_audits(seed, 3)?;
    let drop_rule = drop_dispute_requests(&mut simulation);
    start_dispute_between_members(&mut simulation, members)?;
    simulation.restart_server(a, CrashKind::Process);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.disable_rule(drop_rule);
    let has_disputes = |simulation: &Simulation| !simulation.get_volume_config(0).disputes.is_empty();
    let outcome = simulation.wait_until(TIMEOUT, "a dispute is stored", has_disputes);
    let test = || outcome.map_err(|violation| anyhow::anyhow!("{violation}"));
    tervol_harness::known_issue::expect_known_failure("timeout: a dispute is stored", test).unwrap();
    Ok(())
}

fn assert_block_refused(simulation: &mut Simulation, client: Client, block: u64) -> Outcome {
    let request = simulation.submit_read(client, get_block_bytes(block));
    let outcome =
        simulation.wait_until(TIMEOUT, "the read ends", |simulation| simulation.get_result(request).is_some());
    assert_eq!(simulation.get_result(request), Some(Err(IoError::Unreadable)), "{outcome:?}");
    simulation.clear_violation();
    Ok(())
}

/// Each session of C ends at region 0.
fn dispute_every_region_in_which_members_differ(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_without_audits(seed, 3)?;
    for block in [0, 3 * BLOCKS_PER_REGION] {
        assert!(simulation.corrupt_block_undetectably(a, 0, block));
    }
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 6)?;
    assert_block_refused(&mut simulation, client, 3 * BLOCKS_PER_REGION)
}
