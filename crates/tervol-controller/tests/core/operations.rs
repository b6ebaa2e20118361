//! Server modes, planned moves and rebalancing.

use tervol_api::{ApiError, EventKind, RebalanceStatus, ServerDetails, ServerMode};
use tervol_controller::{AdminReply, AdminRequest};
use tervol_protocol::*;

use crate::fixture::*;

fn get_name(fixture: &Fixture, server_id: ServerId) -> String {
    fixture.servers[&server_id].registration.name.clone()
}

pub fn set_mode(fixture: &mut Fixture, server_id: ServerId, mode: ServerMode) -> Result<AdminReply, ApiError> {
    fixture.execute(AdminRequest::SetServerMode { name: get_name(fixture, server_id), mode })
}

pub fn get_details(fixture: &Fixture, server_id: ServerId) -> ServerDetails {
    fixture.core.read_status(fixture.now).unwrap().get_server(&get_name(fixture, server_id)).unwrap()
}

/// Answers as the primaries would, until all requested handovers, admitted rebuilds and retirements are done.
pub fn complete_work(fixture: &mut Fixture) {
    complete_work_with_members(fixture, REPLICA_COUNT);
}

pub fn complete_work_with_members(fixture: &mut Fixture, min_member_count: usize) {
    loop {
        let mut requests = Vec::new();
        for (destination, command) in std::mem::take(&mut fixture.sent) {
            if let ControlCommand::PrepareHandover { volume_id, epoch, target } = command {
                requests.push((destination, ControlRequest::HandoverReady { volume_id, epoch, target }));
            }
        }
        for config in fixture.core.get_state().get_volumes().values().map(|record| &record.config) {
            let VolumeConfig { volume_id, epoch, config_version, .. } = *config;
            let primary = config.find_primary_location().unwrap();
            let mut members: Vec<_> = config.members.iter().map(|member| member.location.replica_id).collect();
            assert!(members.len() >= min_member_count, "config={config:?}");
            let proof = config.learners.iter().find_map(|learner| {
                let (replica_id, session) = (learner.location.replica_id, Session { epoch, id: learner.session_id? });
                Some(Proof { replica_id, session, base_lsn: Lsn(1), target_lsn: Lsn(2), digest: Digest([0; 32]) })
            });
            match proof {
                Some(proof) => members.push(proof.replica_id),
                None if members.len() > REPLICA_COUNT && config.retiring_member != Some(primary.replica_id) => {
                    members.retain(|replica_id| Some(*replica_id) != config.retiring_member)
                }
                None => continue,
            }
            let proposal =
                MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof };
            requests.push((NodeId::Server(primary.server_id), ControlRequest::ProposeMembers(proposal)));
        }
        if requests.is_empty() {
            return;
        }
        requests.into_iter().for_each(|(source, request)| fixture.deliver(source, request));
        fixture.run_until_idle();
    }
}

#[test]
fn drain_server_that_shares_all_volumes_with_other_drained_servers() {
    let (mut fixture, servers) = Fixture::with_volume(6);
    servers.into_iter().for_each(|server_id| drop(set_mode(&mut fixture, server_id, ServerMode::Draining).unwrap()));
    for _ in 0..10 {
        complete_work(&mut fixture);
        fixture.run_for(TIMEOUT);
    }
    for server_id in servers {
        let details = get_details(&fixture, server_id);
        assert_eq!((details.status.replica_count, details.stop_blocker), (0, None));
    }
    assert_eq!((fixture.count_events(EventKind::Retirement), fixture.count_events(EventKind::Eviction)), (3, 0));
}

#[test]
fn explain_blocked_drain_and_resume_it() {
    let (mut fixture, [_, drained, _]) = Fixture::with_volume(4);
    let spare = *fixture.servers.keys().find(|id| get_details(&fixture, **id).status.replica_count == 0).unwrap();
    set_mode(&mut fixture, spare, ServerMode::Cordoned).unwrap();
    set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
    assert!(get_details(&fixture, drained).placement_error.unwrap().contains("1 are not in the active mode"));
    fixture.replace_leader();
    fixture.run_for(TIMEOUT);
    set_mode(&mut fixture, spare, ServerMode::Active).unwrap();
    fixture.run_for(TIMEOUT * 2);
    assert_eq!(fixture.find_session().unwrap().0, spare);
    assert_eq!(get_details(&fixture, drained).placement_error, None);
}

#[test]
fn keep_retiring_member_when_another_is_evicted() {
    let (mut fixture, [primary, drained, failed]) = Fixture::with_volume(4);
    set_mode(&mut fixture, drained, ServerMode::Draining).unwrap();
    let (learner, _) = fixture.find_session().unwrap();
    fixture.propose_members(&[primary, drained, failed, learner]);
    assert_eq!(fixture.get_config().members.len(), 4);
    fixture.kill_server(failed);
    fixture.propose_members(&[primary, drained, learner]);
    let config = fixture.get_config();
    assert!(config.members.len() == 3 && fixture.has_vote(drained));
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert!(fixture.has_vote(drained) && fixture.get_config().retiring_member.is_none());
}

#[test]
fn block_stop_that_leaves_writes_to_a_full_disk() {
    let (mut fixture, [_, second, third]) = Fixture::with_volume(3);
    set_mode(&mut fixture, second, ServerMode::Maintenance).unwrap();
    let mut find_blocker = |full_ids: &[_]| {
        [second, third].into_iter().for_each(|id| fixture.get_server(id).is_disk_full = full_ids.contains(&id));
        fixture.run_for(TIMEOUT * 3);
        get_details(&fixture, second).stop_blocker
    };
    assert!(find_blocker(&[third]).unwrap().contains("refuses writes"));
    assert_eq!(find_blocker(&[second]), None);
    // Writes fail already, and the stop may be needed to add space.
    assert_eq!(find_blocker(&[second, third]), None);
    assert_eq!(find_blocker(&[]), None);
}

#[test]
fn let_only_the_earlier_of_two_servers_in_maintenance_stop() {
    let (mut fixture, [first, second, third]) = Fixture::with_volume(4);
    assert!(get_details(&fixture, first).stop_blocker.unwrap().contains("not in maintenance"));
    fixture.sent.clear();
    set_mode(&mut fixture, first, ServerMode::Maintenance).unwrap();
    set_mode(&mut fixture, second, ServerMode::Maintenance).unwrap();
    assert!(get_details(&fixture, first).stop_blocker.unwrap().contains("has its primary"));
    fixture.run_for(TIMEOUT);
    complete_work(&mut fixture);
    assert_eq!(fixture.find_primary(), Some(third));
    assert!(get_details(&fixture, first).stop_blocker.unwrap().contains("new primary"));
    fixture.run_for(TIMEOUT * 2);
    assert_eq!(get_details(&fixture, first).stop_blocker, None);
    assert!(get_details(&fixture, second).stop_blocker.unwrap().contains("in_sync_count=1"));

    fixture.kill_server(first);
    fixture.propose_members(&[second, third]);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 0);
    set_mode(&mut fixture, first, ServerMode::Removed).unwrap();
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 1);
}

#[test]
fn rebalance_by_capacity_within_rack_constraints() {
    let build_server = |index| Registration {
        capacity_bytes: if index < 9 { 1 << 44 } else { 1 << 45 },
        ..build_registration(index, format!("host-{index}"), format!("rack-{}", index % 3))
    };
    let mut fixture = Fixture::with_servers((0..12).map(build_server));
    let added_ids: Vec<_> = (9..12).map(|index| ServerId::from_name(&build_server(index).name)).collect();
    added_ids.iter().for_each(|id| drop(set_mode(&mut fixture, *id, ServerMode::Cordoned).unwrap()));
    (0..100).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    added_ids.iter().for_each(|id| drop(set_mode(&mut fixture, *id, ServerMode::Active).unwrap()));
    let is_balanced = (0..200).any(|_| {
        let reply = fixture.execute(AdminRequest::Rebalance).unwrap();
        complete_work(&mut fixture);
        reply == AdminReply::Rebalance(RebalanceStatus::default())
    });
    assert!(is_balanced);

    let state = fixture.core.get_state();
    for (server_id, server) in state.get_servers() {
        let expected_counts = if added_ids.contains(server_id) { 35..=42 } else { 19..=22 };
        assert!(expected_counts.contains(&server.load.volumes.len()), "server={server:?}");
        assert!((7..=10).contains(&server.load.primary_count), "server={server:?}");
    }
    for record in state.get_volumes().values() {
        let get_rack = |location: &ReplicaLocation| &state.get_servers()[&location.server_id].registration.rack;
        assert_eq!(record.config.iter_locations().map(get_rack).collect::<std::collections::BTreeSet<_>>().len(), 3);
    }
    let reader = fixture.core.read_status(fixture.now).unwrap();
    let page = reader.list_servers("", 11);
    let last_page = reader.list_servers(&page.next_after.unwrap(), 11);
    assert_eq!((page.servers.len(), last_page.servers.len(), last_page.next_after), (11, 1, None));
}

#[test]
fn report_volume_without_quorum_as_cause_of_blocked_removal() {
    for killed_indexes in [[0, 1], [1, 2]] {
        let (mut fixture, server_ids) = Fixture::with_volume(6);
        let killed_ids = killed_indexes.map(|index| server_ids[index]);
        killed_ids.into_iter().for_each(|server_id| fixture.kill_server(server_id));
        fixture.run_for(TIMEOUT * 5);
        set_mode(&mut fixture, killed_ids[0], ServerMode::Removed).unwrap();
        fixture.run_for(TIMEOUT * 5);
        let error = get_details(&fixture, killed_ids[0]).placement_error;
        let is_blocked = error.is_some_and(|error| error.contains("tervol volume recover"));
        assert!(is_blocked, "killed_indexes={killed_indexes:?}");
    }
}

#[test]
fn report_offline_server_as_cause_of_delayed_drain() {
    let (mut fixture, [_, drained_id, offline_id]) = Fixture::with_volume(6);
    fixture.kill_server(offline_id);
    fixture.run_for(TIMEOUT * 3);
    set_mode(&mut fixture, drained_id, ServerMode::Draining).unwrap();
    let ServerDetails { stop_blocker, placement_error, .. } = get_details(&fixture, drained_id);
    let remedy = format!("tervol server remove {}", get_name(&fixture, offline_id));
    assert!(stop_blocker.as_ref().is_some_and(|blocker| blocker.contains(&remedy)), "stop_blocker={stop_blocker:?}");
    // The drain ends unaided after `replacement_delay`, so the command must not fail.
    assert_eq!((placement_error, fixture.find_session().is_some()), (None, false));

    set_mode(&mut fixture, offline_id, ServerMode::Removed).unwrap();
    assert!(!get_details(&fixture, drained_id).stop_blocker.unwrap().contains(&remedy));
}

#[test]
fn limit_concurrent_handovers_and_skip_unanswered_ones() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(3);
    (1..180).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    let count_requests = |fixture: &Fixture| {
        fixture.sent.iter().filter(|(_, command)| matches!(command, ControlCommand::PrepareHandover { .. })).count()
    };
    set_mode(&mut fixture, primary, ServerMode::Maintenance).unwrap();
    assert_eq!(count_requests(&fixture), 16);
    fixture.sent.clear();
    fixture.run_for(TIMEOUT);
    let volume_ids = fixture.sent.iter().filter_map(|(_, command)| match command {
        ControlCommand::PrepareHandover { volume_id, .. } => Some(volume_id),
        _ => None,
    });
    assert!(std::collections::BTreeSet::from_iter(volume_ids).len() > 16);
    complete_work(&mut fixture);
    assert_eq!(get_details(&fixture, primary).status.primary_count, 0);
}

#[test]
fn trust_the_primary_about_backups_that_have_lost_only_the_controllers() {
    let (mut fixture, [_, backups @ ..]) = Fixture::with_volume(3);
    let describe_outage = |fixture: &Fixture| {
        let reader = fixture.core.read_status(fixture.now).unwrap();
        (
            reader.get_cluster_status().unavailable_volume_count,
            reader.get_resumption_plan().volumes_without_target.len(),
        )
    };
    backups.into_iter().for_each(|backup| fixture.kill_server(backup));
    fixture.run_for(TIMEOUT * 6);
    assert_eq!(describe_outage(&fixture), (1, 1));
    fixture.run_for(TIMEOUT * 6);
    assert_eq!(describe_outage(&fixture), (0, 0));

    fixture.set_report(&backups, Vec::new());
    fixture.run_for(TIMEOUT);
    assert_eq!(describe_outage(&fixture), (1, 1));
}
