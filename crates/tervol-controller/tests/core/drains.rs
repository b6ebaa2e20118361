//! Drains and maintenance beside other operations and cut links.

use std::collections::BTreeSet;

use tervol_api::{EventKind, ServerMode};
use tervol_controller::{Command, MoveCause};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::{complete_work, get_details, set_mode};

#[test]
fn continue_replacement_delay_across_leader_changes() {
    let (mut fixture, [primary, backup, dead]) = Fixture::with_volume(4);
    fixture.kill_server(dead);
    fixture.propose_members(&[primary, backup]);
    for step_index in 0..12 {
        let placement_count = fixture.count_events(EventKind::LearnerPlaced);
        assert!(step_index >= 10 || placement_count == 0, "a learner was placed before step_index={step_index}");
        fixture.run_for(REPLACEMENT_DELAY / 10);
        fixture.replace_leader();
    }
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 1);
}

#[test]
fn hand_over_from_maintenance_to_a_draining_server() {
    let (mut fixture, [primary, backups @ ..]) = Fixture::with_volume(6);
    backups.into_iter().for_each(|backup| drop(set_mode(&mut fixture, backup, ServerMode::Draining).unwrap()));
    set_mode(&mut fixture, primary, ServerMode::Maintenance).unwrap();
    fixture.run_for(TIMEOUT);
    complete_work(&mut fixture);
    fixture.run_for(TIMEOUT * 3);
    assert_eq!(get_details(&fixture, primary).stop_blocker, None);
}

#[test]
fn try_every_target_before_repeating_a_failed_one() {
    const SPARE_COUNT: usize = 6;
    let (mut fixture, [_, drained, _]) = Fixture::with_volume(3 + SPARE_COUNT);
    set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
    let mut learners = Vec::new();
    for _ in 0..1000 {
        if let Some((server_id, _)) = fixture.find_session() {
            learners.push((server_id, fixture.get_replica(server_id)));
            fixture.end_session(SessionEndReason::LearnerStalled);
        }
        fixture.run_for(REPLACEMENT_DELAY / 20);
    }
    learners.dedup();
    assert!(learners.len() > SPARE_COUNT, "learners={learners:?}");
    let first_targets: BTreeSet<_> = learners[..SPARE_COUNT].iter().map(|(server_id, _)| server_id).collect();
    assert_eq!(first_targets.len(), SPARE_COUNT);
}

#[test]
fn wait_for_the_first_report_of_a_new_primary_before_a_stop() {
    let (mut fixture, [primary, backups @ ..]) = Fixture::with_volume(3);
    fixture.run_for(TIMEOUT * 5);
    set_mode(&mut fixture, primary, ServerMode::Maintenance).unwrap();
    complete_work(&mut fixture);
    let successor = fixture.find_primary().filter(|successor| *successor != primary).unwrap();
    assert!(get_details(&fixture, primary).stop_blocker.is_some());
    let unreachable_backup = backups.into_iter().find(|backup| *backup != successor).unwrap();
    fixture.set_report(&[unreachable_backup], Vec::new());
    fixture.run_for(TIMEOUT * 5);
    assert!(get_details(&fixture, primary).stop_blocker.unwrap().contains("in_sync_count=1"));
}

#[test]
fn resume_move_with_the_remaining_learner_after_an_eviction() {
    for does_member_return_first in [true, false] {
        let (mut fixture, [primary, drained, absent]) = Fixture::with_volume(6);
        set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
        fixture.run_for(TIMEOUT);
        let (target, _) = fixture.find_session().unwrap();
        fixture.propose_members(&[primary, drained]);
        let (promoted, remaining) = if does_member_return_first { (absent, target) } else { (target, absent) };
        if !does_member_return_first {
            fixture.kill_server(absent);
            fixture.run_for(TIMEOUT * 3);
            fixture.end_session(SessionEndReason::Interrupted);
        }
        fixture.run_for(TIMEOUT);
        fixture.propose_members(&[primary, drained, promoted]);
        fixture.restart_server(remaining, |_| ());
        fixture.run_for(TIMEOUT);
        assert_eq!(fixture.find_session().unwrap().0, remaining);
        assert_eq!(fixture.get_config().retiring_member, Some(fixture.get_replica(drained)));
        assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 1);
    }
}

#[test]
fn keep_session_of_move_when_another_member_rejoins() {
    rejoin_during_move(|fixture, server_id| _ = set_mode(fixture, server_id, ServerMode::Draining).unwrap());
}

#[test]
fn keep_session_of_planned_move_when_another_member_rejoins() {
    for cause in [MoveCause::Rebalance, MoveCause::SharedRack] {
        rejoin_during_move(|fixture, source_id| {
            let config = fixture.get_config();
            let is_spare = |id: &ServerId| config.iter_locations().all(|location| location.server_id != *id);
            let command = Command::StartMove {
                volume_id: config.volume_id,
                config_version: config.config_version,
                replica_id: fixture.get_replica(source_id),
                server_id: fixture.servers.keys().copied().find(is_spare).unwrap(),
                cause,
            };
            fixture.commit(command);
        });
    }
}

fn rejoin_during_move(start_move: impl FnOnce(&mut Fixture, ServerId)) {
    let (mut fixture, [primary, drained, absent]) = Fixture::with_volume(6);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    start_move(&mut fixture, drained);
    fixture.run_for(TIMEOUT);
    let (session, replica_id) = (fixture.find_session().unwrap(), fixture.get_replica(absent));
    // A pause, because a server whose connection is reset gets no right to rejoin.
    fixture.get_server(absent).is_running = false;
    fixture.run_for(TIMEOUT * 2);
    let evictions = vec![Eviction { replica_id, cause: EvictionCause::Silent, can_rejoin: true }];
    let eviction = MembershipProposal { evictions, ..fixture.build_proposal(&[primary, drained]) };
    fixture.send(primary, ControlRequest::ProposeMembers(eviction));
    let proof = Proof {
        replica_id,
        session: Session { id: SessionId(0), ..session.1 },
        base_lsn: Lsn(20),
        target_lsn: Lsn(20),
        digest: Digest::default(),
    };
    let rejoin = MembershipProposal { proof: Some(proof), ..fixture.build_proposal(&[primary, drained, absent]) };
    fixture.send(primary, ControlRequest::ProposeMembers(rejoin));
    fixture.get_server(absent).is_running = true;
    fixture.run_for(TIMEOUT * 2);
    assert_eq!((fixture.count_events(EventKind::Promotion), fixture.find_session()), (1, Some(session)));
    assert_eq!(fixture.get_config().retiring_member, Some(fixture.get_replica(drained)));
}

#[test]
fn pause_move_during_maintenance_of_another_member() {
    let (mut fixture, [_, drained, other]) = Fixture::with_volume(6);
    set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
    fixture.run_for(TIMEOUT * 5);
    let (target, _) = fixture.find_session().unwrap();
    set_mode(&mut fixture, other, ServerMode::Maintenance).unwrap();
    fixture.run_for(TIMEOUT * 5);
    assert_eq!((fixture.find_session(), get_details(&fixture, other).stop_blocker), (None, None));
    set_mode(&mut fixture, other, ServerMode::Active).unwrap();
    fixture.run_for(TIMEOUT);
    assert_eq!((fixture.find_session().unwrap().0, fixture.count_events(EventKind::LearnerPlaced)), (target, 1));
}

/// The drained server has only the volume "db", and its other servers are those of the volume "other".
#[test]
fn pause_move_while_one_of_its_servers_rebuilds_a_degraded_volume() {
    let (mut fixture, [_, drained, _]) = Fixture::with_volume(4);
    set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
    fixture.create_volume("other").unwrap();
    let get_other = |fixture: &Fixture| fixture.core.get_state().find_volume("other").unwrap().config.clone();
    let propose_members = |fixture: &mut Fixture, members, proof| {
        let config @ VolumeConfig { volume_id, epoch, config_version, .. } = get_other(fixture);
        let proposal = MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof };
        fixture.send(config.find_primary_location().unwrap().server_id, ControlRequest::ProposeMembers(proposal));
    };
    for _ in 0..5 {
        assert!(fixture.find_session().is_some());
        let config = get_other(&fixture);
        let mut member_ids = Vec::from_iter(config.iter_locations().map(|location| location.replica_id));
        member_ids.sort_by_key(|replica_id| *replica_id != config.primary.unwrap().replica_id);
        propose_members(&mut fixture, member_ids[..2].to_vec(), None);
        fixture.run_for(REPLACEMENT_DELAY);
        assert_eq!(fixture.find_session(), None);
        assert!(get_details(&fixture, drained).stop_blocker.unwrap().contains("waits for the rebuilds"));
        let session = Session { epoch: config.epoch, id: get_other(&fixture).learners[0].session_id.unwrap() };
        let (replica_id, digest) = (member_ids[2], Digest([0; 32]));
        let proof = Proof { replica_id, session, base_lsn: Lsn(1), target_lsn: Lsn(2), digest };
        propose_members(&mut fixture, member_ids, Some(proof));
    }
    assert_eq!(fixture.count_events(EventKind::MoveStarted), 1);
}
