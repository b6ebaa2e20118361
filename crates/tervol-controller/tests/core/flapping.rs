//! Servers that fail and return repeatedly.

use std::time::Duration;

use tervol_api::{EventKind, ServerMode};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::set_mode;
use crate::repair::report_progress;

/// Stops a backup or learner for `duration`. The primary evicts it, or ends its session.
fn interrupt_server(fixture: &mut Fixture, [primary, backup, flapping]: [ServerId; 3], duration: Duration) {
    fixture.kill_server(flapping);
    if fixture.get_config().find_member(fixture.get_replica(flapping)).is_some() {
        fixture.propose_members(&[primary, backup]);
    } else if fixture.find_session().is_some_and(|(target, _)| target == flapping) {
        fixture.end_session(SessionEndReason::Interrupted);
    }
    fixture.run_for(duration);
    fixture.restart_server(flapping, |_| {});
}

fn has_replacement(fixture: &Fixture) -> bool {
    fixture.count_events(EventKind::LearnerPlaced) > 0
}

/// Each session proves more than the last, so only the outages count against the learner.
#[test]
fn add_up_outages_until_the_replacement_delay() {
    let (mut fixture, servers @ [.., flapping]) = Fixture::with_volume(4);
    for index in 1..=3 {
        interrupt_server(&mut fixture, servers, REPLACEMENT_DELAY * 3 / 10);
        report_progress(&mut fixture, index, 0);
        fixture.run_for(REPLACEMENT_DELAY);
    }
    assert!(!has_replacement(&fixture));
    interrupt_server(&mut fixture, servers, REPLACEMENT_DELAY / 10 + TIMEOUT);
    let (spare, session) = fixture.find_session().unwrap();
    assert_ne!(spare, flapping);
    // A former member would otherwise preempt a copy that has just started.
    fixture.run_for(REPLACEMENT_DELAY);
    assert_eq!(fixture.find_session(), Some((spare, session)));
}

#[test]
fn forget_outages_once_a_replica_has_stayed_in_sync() {
    for (in_sync_duration, is_replacement_expected) in [(TIMEOUT * 5, true), (TIMEOUT * 10, false)] {
        let (mut fixture, servers) = Fixture::with_volume(4);
        interrupt_server(&mut fixture, servers, REPLACEMENT_DELAY * 2 / 3);
        fixture.propose_members(&servers);
        fixture.run_for(in_sync_duration);
        interrupt_server(&mut fixture, servers, REPLACEMENT_DELAY * 2 / 3);
        assert_eq!(has_replacement(&fixture), is_replacement_expected);
    }
}

#[test]
fn replace_learner_that_restarts_before_it_proves_more() {
    let (mut fixture, servers @ [.., flapping]) = Fixture::with_volume(4);
    for _ in 0..4 {
        assert!(!has_replacement(&fixture));
        interrupt_server(&mut fixture, servers, TIMEOUT);
        report_progress(&mut fixture, 1 << 20, 0);
    }
    let (spare, session) = fixture.find_session().unwrap();
    assert_ne!(spare, flapping);
    fixture.run_for(REPLACEMENT_DELAY);
    assert_eq!(fixture.find_session(), Some((spare, session)));
}

#[test]
fn count_no_outage_or_restart_during_maintenance() {
    let (mut fixture, servers @ [.., restarted]) = Fixture::with_volume(4);
    set_mode(&mut fixture, restarted, ServerMode::Maintenance).unwrap();
    for _ in 0..5 {
        interrupt_server(&mut fixture, servers, REPLACEMENT_DELAY * 2);
        report_progress(&mut fixture, 1 << 20, 0);
    }
    set_mode(&mut fixture, restarted, ServerMode::Active).unwrap();
    interrupt_server(&mut fixture, servers, REPLACEMENT_DELAY - TIMEOUT);
    assert!(!has_replacement(&fixture));
    assert_eq!(fixture.find_session().unwrap().0, restarted);
}

#[test]
fn keep_the_target_of_a_move_that_maintenance_pauses_repeatedly() {
    let (mut fixture, [_, drained, other]) = Fixture::with_volume(5);
    set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
    for _ in 0..5 {
        set_mode(&mut fixture, other, ServerMode::Maintenance).unwrap();
        assert_eq!(fixture.find_session(), None);
        fixture.run_for(REPLACEMENT_DELAY);
        set_mode(&mut fixture, other, ServerMode::Active).unwrap();
    }
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 1);
    assert!(fixture.find_session().is_some());
}

#[test]
fn keep_the_session_of_a_sole_member_once_its_copy_is_complete() {
    let (mut fixture, [primary, last_evicted, first_evicted]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, last_evicted]);
    report_progress(&mut fixture, VOLUME_BYTES, 0);
    fixture.get_server(primary).reports[0].rebuilds[0].state.phase = RebuildPhase::Proving;
    fixture.run_for(TIMEOUT);
    fixture.propose_members(&[primary]);
    fixture.run_for(TIMEOUT * 5);
    assert_eq!(fixture.find_session().unwrap().0, first_evicted);
}

/// Trims during the copy leave `completed_bytes` below `total_bytes`.
#[test]
fn keep_the_session_of_a_spare_once_its_copy_is_complete() {
    let (mut fixture, [primary, backup, absent]) = Fixture::with_volume(4);
    fixture.kill_server(absent);
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(REPLACEMENT_DELAY + TIMEOUT);
    let session = fixture.find_session().unwrap();
    report_progress(&mut fixture, VOLUME_BYTES / 2, 0);
    fixture.get_server(primary).reports[0].rebuilds[0].state.phase = RebuildPhase::Proving;
    fixture.run_for(TIMEOUT);
    fixture.restart_server(absent, |_| {});
    fixture.run_for(TIMEOUT * 5);
    assert_eq!(fixture.find_session(), Some(session));
}
