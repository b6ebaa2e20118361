//! Removing any one rule must violate a promise. `--nocapture` prints the counterexamples.

use tervol_model::{Bounds, Promise, Rule, find_counterexample};

fn assert_violation(removed_rule: Rule, promise: Promise, bounds: Bounds) {
    let counterexample = find_counterexample(bounds, removed_rule, promise)
        .unwrap_or_else(|| panic!("promise={promise:?} holds with removed_rule={removed_rule:?} at bounds={bounds:?}"));
    println!("Without {removed_rule:?}, {counterexample}");
}

#[test]
fn detect_missing_epoch_check() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::EpochCheck, Promise::P4, bounds);
}

#[test]
fn detect_missing_flush_before_acknowledgment() {
    let bounds = Bounds { write_count: 1, has_delayed_follower_flush: true, ..Bounds::MINIMAL };
    assert_violation(Rule::FlushBeforeAcknowledgment, Promise::P1, bounds);
}

#[test]
fn detect_missing_commit_quorum() {
    let bounds = Bounds { write_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::CommitQuorum, Promise::P1, bounds);
}

#[test]
fn detect_missing_current_epoch_commit() {
    let bounds = Bounds { epoch_count: 4, write_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::CurrentEpochCommit, Promise::P1, bounds);
}

#[test]
fn detect_missing_learner_exclusion() {
    let bounds = Bounds { replica_count: 4, write_count: 1, session_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::LearnerExclusion, Promise::P1, bounds);
}

#[test]
fn detect_missing_tail_truncation() {
    let bounds = Bounds { epoch_count: 2, write_count: 2, ..Bounds::MINIMAL };
    assert_violation(Rule::TailTruncation, Promise::P1, bounds);
}

#[test]
fn detect_missing_single_match_per_epoch() {
    let bounds = Bounds { write_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::SingleMatchPerEpoch, Promise::P1, bounds);
}

#[test]
fn detect_missing_seal_quorum() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::SealQuorum, Promise::P1, bounds);
}

#[test]
fn detect_missing_position_order() {
    let bounds = Bounds { epoch_count: 3, write_count: 2, ..Bounds::MINIMAL };
    assert_violation(Rule::PositionOrder, Promise::P1, bounds);
}

#[test]
fn detect_missing_single_report_boot_check() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, restart_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::SingleReportBootCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_single_report_epoch_check() {
    let bounds = Bounds { epoch_count: 3, write_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::SingleReportEpochCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_primary_boot_check() {
    let bounds = Bounds { write_count: 2, restart_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PrimaryBootCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_read_confirmation() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, has_reads: true, ..Bounds::MINIMAL };
    assert_violation(Rule::ReadConfirmation, Promise::P2, bounds);
}

#[test]
fn detect_missing_read_after_epoch_start() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, has_reads: true, ..Bounds::MINIMAL };
    assert_violation(Rule::ReadAfterEpochStart, Promise::P2, bounds);
}

#[test]
fn detect_missing_hedge_session_check() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, has_hedged_reads: true, ..Bounds::MINIMAL };
    assert_violation(Rule::HedgeSessionCheck, Promise::P2, bounds);
}

#[test]
fn detect_missing_hedge_catch_up() {
    let bounds = Bounds { write_count: 1, has_hedged_reads: true, ..Bounds::MINIMAL };
    assert_violation(Rule::HedgeCatchUp, Promise::P2, bounds);
}

#[test]
fn detect_missing_hedge_completeness() {
    let bounds = Bounds { replica_count: 4, session_count: 1, has_hedged_reads: true, ..Bounds::MINIMAL };
    assert_violation(Rule::HedgeCompleteness, Promise::P3, bounds);
}

#[test]
fn detect_missing_joint_membership() {
    let bounds = Bounds { write_count: 1, proposal_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::JointMembership, Promise::P1, bounds);
}

#[test]
fn detect_missing_catch_up_before_proposal() {
    let bounds = Bounds { write_count: 1, proposal_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::CatchUpBeforeProposal, Promise::P1, bounds);
}

#[test]
fn detect_missing_primary_in_proposed_set() {
    let bounds = Bounds {
        replica_count: 4,
        epoch_count: 2,
        write_count: 1,
        proposal_count: 1,
        session_count: 1,
        has_reads: true,
        ..Bounds::MINIMAL
    };
    assert_violation(Rule::PrimaryInProposedSet, Promise::P2, bounds);
}

#[test]
fn detect_missing_proposal_epoch_check() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, proposal_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::ProposalEpochCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_proposal_version_check() {
    let bounds = Bounds { replica_count: 4, write_count: 1, proposal_count: 1, session_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::ProposalVersionCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_single_member_suspension() {
    let bounds = Bounds { write_count: 1, proposal_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::SingleMemberSuspension, Promise::P1, bounds);
}

#[test]
fn detect_missing_learner_session_check() {
    let bounds = Bounds { replica_count: 4, proposal_count: 1, session_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::LearnerSessionCheck, Promise::P3, bounds);
}

#[test]
fn detect_missing_primary_session_check() {
    let bounds = Bounds { replica_count: 4, proposal_count: 1, session_count: 2, ..Bounds::MINIMAL };
    assert_violation(Rule::PrimarySessionCheck, Promise::P4, bounds);
}

#[test]
fn detect_missing_controller_session_check() {
    let bounds = Bounds { replica_count: 4, proposal_count: 1, session_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::ControllerSessionCheck, Promise::P4, bounds);
}

#[test]
fn detect_missing_old_disk_check() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, disk_loss_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::OldDiskCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_voteless_member_retention() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, disk_loss_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::VotelessMemberRetention, Promise::P1, bounds);
}

#[test]
fn detect_missing_pinned_commit() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinnedCommit, Promise::P1, bounds);
}

#[test]
fn detect_missing_pin_release_acknowledgment() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinReleaseAcknowledgment, Promise::P1, bounds);
}

#[test]
fn detect_missing_pin_epoch_check() {
    let bounds = Bounds { epoch_count: 3, write_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinEpochCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_pin_session_check() {
    let bounds = Bounds { epoch_count: 2, proposal_count: 2, session_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinSessionCheck, Promise::P1, bounds);
}

#[test]
fn detect_missing_pin_reset() {
    let bounds = Bounds { epoch_count: 2, proposal_count: 2, session_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinReset, Promise::P1, bounds);
}

#[test]
fn detect_missing_pinned_primary_flush() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, proposal_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinnedPrimaryFlush, Promise::P1, bounds);
}

#[test]
fn detect_missing_pin_commit_check() {
    let bounds = Bounds { epoch_count: 2, write_count: 1, proposal_count: 1, pin_count: 1, ..Bounds::MINIMAL };
    assert_violation(Rule::PinCommitCheck, Promise::P1, bounds);
}

const ROLLBACK_BOUNDS: Bounds =
    Bounds { epoch_count: 2, write_count: 1, disk_loss_count: 1, has_undetected_rollbacks: true, ..Bounds::MINIMAL };

#[test]
fn detect_missing_confirmed_reports() {
    assert_violation(Rule::ConfirmedReports, Promise::P1, ROLLBACK_BOUNDS);
}

#[test]
fn detect_missing_confirmation_boot_check() {
    assert_violation(Rule::ConfirmationBootCheck, Promise::P1, ROLLBACK_BOUNDS);
}

#[test]
fn detect_missing_confirmation_lsn_check() {
    assert_violation(Rule::ConfirmationLsnCheck, Promise::P1, ROLLBACK_BOUNDS);
}
