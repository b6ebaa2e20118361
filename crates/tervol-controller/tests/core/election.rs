use tervol_api::{EventKind, ServerMode};
use tervol_controller::Command;
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::set_mode;

/// Returns a fixture in the election of epoch 2, with no report yet.
fn start_election() -> (Fixture, [ServerId; 3]) {
    let (mut fixture, servers) = Fixture::with_volume(3);
    fixture.is_seal_automatic = false;
    fixture.suspect_primary(GATEWAY);
    assert_eq!((fixture.get_config().epoch, fixture.find_primary()), (Epoch(2), None));
    (fixture, servers)
}

#[test]
fn elect_highest_position_of_quorum_without_waiting() {
    let (mut fixture, [_, behind, ahead]) = start_election();
    fixture.seal(ahead, 11, true);
    assert_eq!(fixture.find_primary(), None);
    fixture.seal(behind, 10, true);
    assert_eq!(fixture.find_primary(), Some(ahead));
}

/// C4: the wiped backup may have held the only other copy of a saved write.
#[test]
fn count_member_without_vote_in_size_but_not_in_quorum() {
    let (mut fixture, [primary, wiped, stale]) = start_election();
    fixture.restart_server(wiped, |registration| registration.disk_id = DiskId(2));
    fixture.seal(wiped, 0, true);
    fixture.seal(stale, 9, true);
    fixture.run_for(TIMEOUT * 20);
    assert_eq!(fixture.find_primary(), None);
    fixture.seal(primary, 10, true);
    assert_eq!(fixture.find_primary(), Some(primary));
}

/// C2, twice in a row: the winner need not have learned of its first election.
#[test]
fn elect_last_primary_alone_unless_it_restarted() {
    let (mut fixture, [primary, first_backup, second_backup]) = start_election();
    fixture.kill_server(first_backup);
    fixture.kill_server(second_backup);
    for _ in 0..2 {
        fixture.seal(primary, 10, true);
        assert_eq!(fixture.find_primary(), Some(primary));
        fixture.run_for(TIMEOUT);
        fixture.suspect_primary(GATEWAY);
    }
    fixture.restart_server(primary, |_| {});
    fixture.seal(primary, 10, false);
    fixture.run_for(TIMEOUT * 20);
    assert_eq!((fixture.get_config().epoch, fixture.find_primary()), (Epoch(4), None));
}

#[test]
fn wait_for_last_voter_when_quorum_has_unconfirmed_report() {
    for is_third_report_sent in [false, true] {
        let (mut fixture, [primary, restarted, backup]) = start_election();
        fixture.kill_server(primary);
        fixture.seal(restarted, 8, false);
        fixture.seal(backup, 9, true);
        fixture.run_for(TIMEOUT * 1000);
        assert_eq!(fixture.find_primary(), None);
        if is_third_report_sent {
            fixture.restart_server(primary, |_| {});
            fixture.seal(primary, 10, false);
        } else {
            set_mode(&mut fixture, primary, ServerMode::Removed).unwrap();
        }
        assert_eq!(fixture.find_primary(), Some(if is_third_report_sent { primary } else { backup }));
    }
}

#[test]
fn remove_vote_of_member_that_is_behind_its_proof() {
    for (lsn, expected_count) in [(19, 1), (20, 0)] {
        let (mut fixture, [primary, backup, rebuilt]) = Fixture::with_volume(3);
        fixture.propose_members(&[primary, backup]);
        fixture.propose_members(&[primary, backup, rebuilt]);
        fixture.is_seal_automatic = false;
        fixture.suspect_primary(GATEWAY);
        fixture.seal(rebuilt, lsn, false);
        assert_eq!(fixture.count_events(EventKind::VoteLost), expected_count);
    }
}

#[test]
fn move_suspected_primary_even_if_it_reports_first() {
    let (mut fixture, [primary, behind, ahead]) = start_election();
    fixture.seal(primary, 12, true);
    fixture.seal(behind, 10, true);
    assert_eq!(fixture.find_primary(), None);
    fixture.seal(ahead, 11, true);
    assert_eq!(fixture.find_primary(), Some(ahead));
}

#[test]
fn keep_suspected_primary_if_no_backup_is_known_to_be_current() {
    let (mut fixture, [primary, behind, _]) = start_election();
    fixture.seal(primary, 12, true);
    fixture.seal(behind, 10, true);
    fixture.run_for(TIMEOUT);
    assert_eq!(fixture.find_primary(), Some(primary));
}

#[test]
fn revalidate_reports_when_election_is_applied() {
    let (mut fixture, [_, first_backup, second_backup]) = start_election();
    let config = fixture.get_config();
    let reports = vec![
        fixture.build_seal_report(&config, first_backup, 9),
        fixture.build_seal_report(&config, second_backup, 10),
    ];
    fixture.core.apply(fixture.now, &Command::Elect { winner: reports[0], reports: reports.clone() });
    fixture.core.apply(fixture.now, &Command::Elect { winner: reports[0], reports: vec![reports[0]; 2] });
    fixture.restart_server(first_backup, |_| {});
    fixture.core.apply(fixture.now, &Command::Elect { winner: reports[1], reports });
    assert_eq!(fixture.find_primary(), None);
}

#[test]
fn ignore_report_sent_for_another_replica() {
    let (mut fixture, [_, first_backup, second_backup]) = start_election();
    fixture.seal(first_backup, 10, true);
    fixture.send(
        first_backup,
        ControlRequest::SealReport(fixture.build_seal_report(&fixture.get_config(), second_backup, 10)),
    );
    assert_eq!(fixture.find_primary(), None);
}

#[test]
fn complete_election_under_new_leader() {
    let (mut fixture, [_, first_backup, second_backup]) = start_election();
    fixture.seal(first_backup, 10, true);
    fixture.replace_leader();
    fixture.seal(second_backup, 9, true);
    fixture.seal(first_backup, 10, true);
    assert_eq!((fixture.get_config().epoch, fixture.find_primary()), (Epoch(2), Some(first_backup)));
}

#[test]
fn wait_for_all_replicas_of_new_volume() {
    let mut fixture = Fixture::new(3);
    fixture.is_seal_automatic = false;
    fixture.submit(build_creation("db", VOLUME_BYTES)).unwrap();
    for server_id in fixture.servers.keys().copied().collect::<Vec<_>>() {
        assert!(fixture.get_config().is_new && fixture.core.poll_admin_reply().is_none());
        fixture.seal(server_id, 0, true);
    }
    assert!(!fixture.get_config().is_new && fixture.core.poll_admin_reply().unwrap().1.is_ok());
}

#[test]
fn log_member_that_misses_first_election_as_learner() {
    let mut fixture = Fixture::new(3);
    fixture.is_seal_automatic = false;
    fixture.submit(build_creation("db", VOLUME_BYTES)).unwrap();
    let servers: Vec<_> = fixture.servers.keys().copied().collect();
    servers[..2].iter().for_each(|server_id| fixture.seal(*server_id, 0, true));
    fixture.run_for(TIMEOUT * 4);
    assert_eq!(fixture.get_config().learners[0].location.server_id, servers[2]);
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 1);
}

#[test]
fn report_new_volume_as_unavailable_only_once_its_first_election_is_overdue() {
    let mut fixture = Fixture::new(3);
    fixture.is_seal_automatic = false;
    fixture.submit(build_creation("db", VOLUME_BYTES)).unwrap();
    for expected in [tervol_api::Health::Healthy, tervol_api::Health::Unavailable] {
        assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_cluster_status().health, expected);
        fixture.run_for(TIMEOUT * 2);
    }
}

/// Returns whether the volume stays locked without its primary, after `stop_backup` and an eviction.
fn is_locked_after_eviction(stop_backup: impl FnOnce(&mut Fixture, ServerId)) -> bool {
    let (mut fixture, [primary, backup, evicted]) = Fixture::with_volume(3);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    stop_backup(&mut fixture, evicted);
    let replica_id = fixture.get_replica(evicted);
    let evictions = vec![Eviction { replica_id, cause: EvictionCause::Silent, can_rejoin: true }];
    let proposal = MembershipProposal { evictions, ..fixture.build_proposal(&[primary, backup]) };
    fixture.send(primary, ControlRequest::ProposeMembers(proposal));
    fixture.get_server(primary).is_running = false;
    fixture.replace_leader();
    fixture.commit(Command::LockVolumes);
    [backup, evicted].into_iter().for_each(|server_id| fixture.restart_server(server_id, |_| ()));
    fixture.run_for(TIMEOUT * 10);
    fixture.core.get_state().iter_locked_volumes().count() > 0
}

#[test]
fn unlock_volume_after_clean_stop_of_one_server_at_a_time() {
    assert!(!is_locked_after_eviction(Fixture::kill_server));
}

/// That backup's process may have kept running, and rejoined in a history that these controllers lack.
#[test]
fn keep_volume_locked_after_eviction_of_backup_whose_connection_timed_out() {
    assert!(is_locked_after_eviction(|fixture, server_id| {
        fixture.get_server(server_id).is_running = false;
        fixture.run_for(TIMEOUT * 2);
        fixture.kill_server(server_id);
    }));
}
