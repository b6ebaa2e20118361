use tervol_api::{EventKind, Health, RebuildLimits, ReplicaState};
use tervol_controller::{AdminRequest, Command};
use tervol_protocol::*;

use crate::fixture::*;

/// Returns a fixture in which the third server is dead and evicted.
fn evict_dead_backup(server_count: usize) -> (Fixture, [ServerId; 3]) {
    let (mut fixture, [primary, backup, dead]) = Fixture::with_volume(server_count);
    fixture.kill_server(dead);
    fixture.propose_members(&[primary, backup]);
    (fixture, [primary, backup, dead])
}

pub fn report_progress(fixture: &mut Fixture, completed_bytes: u64, log_lane_bytes: u64) {
    report_proof_progress(fixture, completed_bytes, completed_bytes, log_lane_bytes);
}

pub fn report_proof_progress(fixture: &mut Fixture, completed_bytes: u64, proved_bytes: u64, log_lane_bytes: u64) {
    let (server_id, session) = fixture.find_session().unwrap();
    let report = RebuildReport {
        replica_id: fixture.get_replica(server_id),
        session,
        is_waiting_for_learner_digest: false,
        state: RebuildState {
            phase: RebuildPhase::Copying,
            base_lsn: Lsn(5),
            transferred_bytes: completed_bytes,
            log_lane_bytes,
            completed_bytes,
            proved_bytes,
            total_bytes: VOLUME_BYTES,
            ..RebuildState::default()
        },
    };
    fixture.set_report(&[], vec![report]);
    fixture.run_for(TIMEOUT / 2);
}

#[test]
fn replace_dead_replica_after_delay_and_remove_it_when_healthy() {
    let (mut fixture, [primary, backup, dead]) = evict_dead_backup(4);
    fixture.run_for(REPLACEMENT_DELAY - TIMEOUT);
    assert_eq!(fixture.find_session(), None);
    fixture.run_for(TIMEOUT);
    let (spare, _) = fixture.find_session().unwrap();
    let states: Vec<_> = fixture.get_status().replicas.iter().map(|replica| replica.state).collect();
    assert_eq!(states, [ReplicaState::InSync, ReplicaState::InSync, ReplicaState::Offline, ReplicaState::Rebuilding]);
    fixture.propose_members(&[primary, backup, spare]);
    assert!(fixture.get_config().iter_locations().all(|location| location.server_id != dead));
    assert_eq!(fixture.get_status().health, Health::Healthy);
}

#[test]
fn replace_at_once_when_one_voter_is_reachable() {
    let (mut fixture, [_, first_backup, second_backup]) = Fixture::with_volume(5);
    fixture.kill_server(first_backup);
    fixture.kill_server(second_backup);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(fixture.get_config().learners, [], "the primary still reaches both");
    fixture.set_report(&[first_backup, second_backup], Vec::new());
    fixture.run_for(TIMEOUT / 2);
    assert!(fixture.find_session().is_some());
    assert_eq!((fixture.get_config().learners.len(), fixture.get_status().health), (1, Health::Unavailable));
}

/// Each target is lost during its copy.
#[test]
fn remove_no_former_member_of_unconfirmed_sole_member_for_another_learner() {
    let (mut fixture, [primary, backup, first_evicted]) = evict_dead_backup(8);
    fixture.set_report(&[backup], Vec::new());
    fixture.kill_server(backup);
    for index in 0..5 {
        fixture.run_for(TIMEOUT * 5);
        let (target, _) = fixture.find_session().unwrap();
        if index == 1 {
            fixture.propose_members(&[primary]);
            fixture.set_report(&[], Vec::new());
            fixture.get_server(primary).reports[0].requires_former_member = true;
        }
        fixture.kill_server(target);
        fixture.end_session(SessionEndReason::Interrupted);
    }
    for server_id in [backup, first_evicted] {
        assert!(fixture.get_config().iter_locations().any(|location| location.server_id == server_id));
    }
}

#[test]
fn switch_back_to_returning_replica_only_if_it_finishes_sooner() {
    for (completed_bytes, is_switch_expected) in [(1 << 20, true), (VOLUME_BYTES - (1 << 20), false)] {
        let (mut fixture, [.., dead]) = evict_dead_backup(4);
        fixture.run_for(REPLACEMENT_DELAY);
        report_progress(&mut fixture, 0, 0);
        report_progress(&mut fixture, completed_bytes, 1 << 20);
        fixture.restart_server(dead, |_| {});
        assert_eq!(fixture.find_session().unwrap().0 == dead, is_switch_expected);
        assert_eq!(fixture.get_config().learners.iter().filter(|learner| learner.session_id.is_some()).count(), 1);
    }
}

#[test]
fn replace_target_that_keeps_failing_but_not_one_that_progresses() {
    // The bytes that the session with each index proves.
    let cases: [fn(u64) -> u64; 4] = [|_| 0, |_| 1, |index| 1 + index % 2, |index| 1 + index];
    for (compute_proved_bytes, has_progress) in cases.into_iter().zip([false, false, false, true]) {
        let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(4);
        fixture.propose_members(&[primary, backup]);
        for index in 0..30 {
            if fixture.find_session().unwrap().0 == learner {
                report_progress(&mut fixture, compute_proved_bytes(index), 0);
                fixture.end_session(SessionEndReason::Interrupted);
                assert!(fixture.find_session().is_none_or(|(server_id, _)| server_id != learner), "expected a backoff");
                fixture.run_for(TIMEOUT * 5);
            }
        }
        assert_eq!(fixture.find_session().unwrap().0 == learner, has_progress);
    }
}

#[test]
fn replace_full_target_and_skip_stalled_one() {
    let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(4);
    fixture.get_server(learner).is_disk_stalled = true;
    fixture.run_for(TIMEOUT);
    fixture.propose_members(&[primary, backup]);
    assert_eq!(fixture.find_session(), None);
    fixture.get_server(learner).is_disk_stalled = false;
    fixture.run_for(TIMEOUT);
    fixture.end_session(SessionEndReason::LearnerDiskFull);
    assert_ne!(fixture.find_session().unwrap().0, learner);
    assert_eq!(fixture.count_events(EventKind::SessionStarted), 2);
}

#[test]
fn explain_impossible_placement_and_retry() {
    let (mut fixture, members) = evict_dead_backup(4);
    let spare = *fixture.servers.keys().find(|server_id| !members.contains(server_id)).unwrap();
    fixture.get_server(spare).is_disk_full = true;
    fixture.run_for(REPLACEMENT_DELAY);
    assert!(fixture.get_status().placement_error.unwrap().contains("1 are full"));
    fixture.get_server(spare).is_disk_full = false;
    fixture.run_for(TIMEOUT * 2);
    assert_eq!((fixture.find_session().unwrap().0, fixture.get_status().placement_error), (spare, None));
}

#[test]
fn report_rate_and_remaining_time() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    (0..=8).for_each(|step| report_progress(&mut fixture, step * (32 << 20), 0));
    let rebuild = &fixture.get_status().rebuilds[0];
    assert_eq!(
        (rebuild.bytes_per_second, rebuild.remaining_seconds, rebuild.state.base_lsn),
        (64 << 20, Some(12), Lsn(5))
    );
}

#[test]
fn include_the_proof_in_the_remaining_time() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    (0..=24).for_each(|step| report_proof_progress(&mut fixture, step * (32 << 20), step * (8 << 20), 0));
    assert_eq!(fixture.get_status().rebuilds[0].remaining_seconds, Some(52));
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_cluster_status().repair.remaining_seconds, Some(52));
}

#[test]
fn admit_fewest_survivors_first_within_slots() {
    let mut fixture = Fixture::new(3);
    let set_target_slots = |fixture: &mut Fixture, target_slots| {
        let limits = RebuildLimits { source_slots: None, target_slots, ..RebuildLimits::default() };
        fixture.execute(AdminRequest::SetRebuildLimits(limits)).unwrap();
    };
    set_target_slots(&mut fixture, Some(1));
    let names = ["a", "b", "c", "d", "e", "f"];
    names.into_iter().for_each(|name| drop(fixture.create_volume(name).unwrap()));
    let [dead, stalled, _] = fixture.servers.keys().copied().collect::<Vec<_>>().try_into().unwrap();
    fixture.kill_server(dead);
    fixture.run_for(TIMEOUT * 6);
    let configs = names.map(|name| fixture.core.get_state().find_volume(name).unwrap().config.clone());
    for VolumeConfig { volume_id, epoch, config_version, members, .. } in configs.clone() {
        let locations = members.iter().map(|member| &member.location);
        let members =
            locations.filter(|location| location.server_id != dead).map(|location| location.replica_id).collect();
        let primary =
            fixture.core.get_state().get_volumes()[&volume_id].config.find_primary_location().unwrap().server_id;
        fixture.send(
            primary,
            ControlRequest::ProposeMembers(MembershipProposal {
                evictions: Vec::new(),
                volume_id,
                epoch,
                config_version,
                members,
                proof: None,
            }),
        );
    }
    let critical = configs.iter().rfind(|config| config.find_primary_location().unwrap().server_id != stalled).unwrap();
    let replica_id = critical.iter_locations().find(|location| location.server_id == stalled).unwrap().replica_id;
    let report = VolumeReport {
        detached_learners: Vec::new(),
        requires_former_member: false,
        unconfirming_learners: Vec::new(),
        replaying_members: Vec::new(),
        pinned_member: None,
        volume_id: critical.volume_id,
        epoch: critical.epoch,
        is_serving: false,
        unreachable_members: vec![replica_id],
        throttle: None,
        checksum_conversion: None,
        rebuilds: Vec::new(),
    };
    fixture.get_server(critical.find_primary_location().unwrap().server_id).reports = vec![report];
    fixture.run_for(TIMEOUT);

    fixture.restart_server(dead, |_| {});
    let list_rebuilding = |fixture: &Fixture| -> Vec<_> {
        let volumes = fixture.core.read_status(fixture.now).unwrap().list_volumes("", 10).volumes;
        volumes.into_iter().filter(|volume| !volume.rebuilds.is_empty()).map(|volume| volume.name).collect()
    };
    assert_ne!(critical.name, "a");
    assert_eq!(list_rebuilding(&fixture), [critical.name.as_str()]);
    let preferred = *names.iter().rfind(|name| critical.name != **name).unwrap();
    let update = tervol_controller::VolumeUpdate::SetRebuildPriority(true);
    fixture.execute(AdminRequest::UpdateVolume { name: preferred.into(), update }).unwrap();
    assert!(list_rebuilding(&fixture).contains(&preferred.into()));
    set_target_slots(&mut fixture, Some(3));
    assert_eq!(list_rebuilding(&fixture).len(), 3);
    set_target_slots(&mut fixture, None);
    assert_eq!(list_rebuilding(&fixture), names);
}

/// A new leader proposes a session that, as its log later shows, has already run. That frees the only slot.
#[test]
fn admit_next_rebuild_after_a_session_proposal_has_no_effect() {
    let (mut fixture, [primary, backup, dead]) = Fixture::with_volume(3);
    let limits = RebuildLimits {
        target_slots: Some(1),
        base_source: tervol_api::BaseSource::Primary,
        ..RebuildLimits::default()
    };
    fixture.execute(AdminRequest::SetRebuildLimits(limits)).unwrap();
    fixture.create_volume("waiting").unwrap();
    fixture.kill_server(dead);
    fixture.run_for(TIMEOUT * 6);
    let get_waiting = |fixture: &Fixture| fixture.core.get_state().find_volume("waiting").unwrap().config.clone();
    let propose_members = |fixture: &mut Fixture, config: &VolumeConfig, members, proof| {
        let VolumeConfig { volume_id, epoch, config_version, .. } = *config;
        let proposal = MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof };
        fixture.commit(Command::ProposeMembers { sender: config.find_primary_location().unwrap().server_id, proposal });
    };
    for config in [fixture.get_config(), get_waiting(&fixture)] {
        let survivors = config.iter_locations().filter(|location| location.server_id != dead);
        propose_members(&mut fixture, &config, survivors.map(|location| location.replica_id).collect(), None);
    }
    fixture.replace_leader();
    fixture.get_server(dead).is_running = true;
    for server_id in [primary, backup, dead] {
        fixture.deliver(NodeId::Server(server_id), ControlRequest::Heartbeat(fixture.build_heartbeat(server_id)));
    }
    fixture.core.advance(fixture.now);
    let is_session = |command: &Command| matches!(command, Command::StartSession { .. });
    let late_command = fixture.core.take_commands().into_iter().find(is_session).unwrap();
    let Command::StartSession { volume_id, config_version, replica_id, .. } = late_command else { unreachable!() };
    assert_eq!(volume_id, fixture.get_config().volume_id);
    let source = fixture.get_config().members.iter().map(|member| member.location.replica_id).next_back();
    fixture.commit(Command::StartSession { volume_id, config_version, replica_id, source });
    let (config, proposal) = (fixture.get_config(), fixture.build_proposal(&[primary, backup, dead]));
    propose_members(&mut fixture, &config, proposal.members, proposal.proof);
    assert_eq!(get_waiting(&fixture).learners[0].session_id, None);
    fixture.commit(late_command);
    assert!(get_waiting(&fixture).learners[0].session_id.is_some());
}

#[test]
fn prefer_the_last_evicted_replica_while_guest_io_waits() {
    let (mut fixture, [primary, last_evicted, first_evicted]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, last_evicted]);
    assert_eq!(fixture.find_session().unwrap().0, first_evicted);
    fixture.propose_members(&[primary]);
    fixture.run_for(TIMEOUT * 5);
    assert_eq!(fixture.find_session().unwrap().0, last_evicted);
    assert_eq!(fixture.count_events(EventKind::SessionStarted), 2);
}

#[test]
fn postpone_replacement_during_mass_outage() {
    for is_permanent in [false, true] {
        let (mut fixture, [primary, lost, backup]) = Fixture::with_volume(30);
        (0..30).for_each(|index| drop(fixture.create_volume(&format!("other-{index}")).unwrap()));
        let others = fixture.servers.keys().copied().filter(|id| ![primary, lost, backup].contains(id));
        let others: Vec<_> = others.take(9).collect();
        others.iter().chain([&lost]).for_each(|server_id| fixture.kill_server(*server_id));
        fixture.propose_members(&[primary, backup]);
        fixture.run_for(REPLACEMENT_DELAY * 5);
        assert_eq!(fixture.find_session(), None);
        if is_permanent {
            fixture.run_for(TIMEOUT * 1500 + TIMEOUT);
        } else {
            others.iter().for_each(|server_id| fixture.restart_server(*server_id, |_| {}));
            fixture.run_for(REPLACEMENT_DELAY - TIMEOUT);
            assert_eq!(fixture.find_session(), None);
            fixture.run_for(TIMEOUT * 2);
        }
        assert!(fixture.find_session().is_some());
    }
}

/// The primary cannot reach its last backup, which the controller still hears. Returns when a full copy has started.
fn fail_sessions_of_last_backup() -> (Fixture, ServerId) {
    let (mut fixture, [primary, backup, _]) = evict_dead_backup(5);
    fixture.propose_members(&[primary]);
    end_sessions_for(&mut fixture, backup, TIMEOUT / 2);
    assert_ne!(fixture.find_session().unwrap().0, backup);
    (fixture, backup)
}

/// Returns the number of sessions that `server_id` got.
fn end_sessions_for(fixture: &mut Fixture, server_id: ServerId, duration: std::time::Duration) -> u32 {
    let (end_time, mut session_count) = (fixture.now + duration, 0);
    while fixture.now < end_time {
        if fixture.find_session().is_some_and(|(target, _)| target == server_id) {
            fixture.end_session(SessionEndReason::Interrupted);
            session_count += 1;
        }
        fixture.run_for(TIMEOUT / 20);
    }
    session_count
}

#[test]
fn switch_back_to_a_former_member_after_a_burst_of_failed_sessions() {
    let (mut fixture, backup) = fail_sessions_of_last_backup();
    fixture.run_for(TIMEOUT);
    assert_eq!(fixture.find_session().unwrap().0, backup);
}

#[test]
fn interrupt_a_copy_at_doubling_intervals_for_a_former_member_that_keeps_failing() {
    let (mut fixture, backup) = fail_sessions_of_last_backup();
    assert_eq!(end_sessions_for(&mut fixture, backup, TIMEOUT * 100), 7);
}

#[test]
fn free_the_rebuild_slot_of_a_volume_without_running_members() {
    let (mut fixture, [primary, backup, _]) = evict_dead_backup(4);
    fixture.run_for(REPLACEMENT_DELAY);
    let (spare, _) = fixture.find_session().unwrap();
    [backup, primary].into_iter().for_each(|server_id| fixture.kill_server(server_id));
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(fixture.core.get_state().get_servers()[&spare].load.target_count, 0);
}

/// A failed server's volumes must have their other replicas on all servers, or a few links limit the rebuilds.
#[test]
fn spread_the_peers_of_servers_whose_loads_differ_slightly() {
    let mut fixture = Fixture::with_servers((0..6).map(|index| {
        let registration = build_registration(index, format!("host-{index}"), "rack".into());
        Registration { capacity_bytes: registration.capacity_bytes + index as u64 * REGION_BYTES, ..registration }
    }));
    (0..200).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    let loads = Vec::from_iter(fixture.core.get_state().get_servers().values().map(|server| &server.load.volumes));
    for (index, volumes) in loads.iter().enumerate() {
        assert_eq!(volumes.len(), 100);
        let shared_counts =
            Vec::from_iter(loads[..index].iter().map(|other| volumes.iter().filter(|id| other.contains(id)).count()));
        assert!(shared_counts.iter().all(|count| (25..=55).contains(count)), "shared_counts={shared_counts:?}");
    }
}

/// The sessions of the first evicted replica keep finding the source damaged.
#[test]
fn admit_expired_former_member_after_each_session_that_finds_the_source_damaged() {
    let (mut fixture, [primary, last_evicted, first_evicted]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, last_evicted]);
    fixture.propose_members(&[primary]);
    for _ in 0..3 {
        fixture.run_for(TIMEOUT * 10);
        assert_eq!(fixture.find_session().unwrap().0, last_evicted);
        fixture.end_session(SessionEndReason::LearnerDiskFull);
        fixture.run_for(TIMEOUT * 10);
        assert_eq!(fixture.find_session().unwrap().0, first_evicted);
        fixture.end_session(SessionEndReason::SourceDamaged);
    }
}

/// The copy is complete, and a digest of 128 MiB matches every 30 s.
#[test]
fn estimate_remaining_time_between_two_digests() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    for step in 0..420 {
        report_proof_progress(&mut fixture, VOLUME_BYTES, step / 60 * (128 << 20), 0);
        if step >= 60 {
            let estimated_seconds = fixture.get_status().rebuilds[0].remaining_seconds.unwrap();
            let expected_seconds = (480 - step) / 2;
            let expected = expected_seconds / 2..=expected_seconds * 4;
            assert!(expected.contains(&estimated_seconds), "step={step} estimated_seconds={estimated_seconds}");
        }
    }
}

/// The copy has 16 MiB/s and needs 49 s more. Only the first digest, of one region, has matched.
#[test]
fn estimate_remaining_time_before_the_first_large_digest() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    (0..=30).for_each(|step| report_proof_progress(&mut fixture, step * (8 << 20), step.min(1) << 20, 0));
    let estimated_seconds = fixture.get_status().rebuilds[0].remaining_seconds.unwrap();
    assert!((49..200).contains(&estimated_seconds), "estimated_seconds={estimated_seconds}");
}

/// The copy has 16 MiB/s and needs 14 s more. The proof has stopped after 4 s, as when the volume loses its last backup.
#[test]
fn estimate_remaining_time_while_the_proof_is_paused() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    (0..=100).for_each(|step| report_proof_progress(&mut fixture, step * (8 << 20), step.min(8) * (8 << 20), 0));
    assert_eq!(fixture.get_status().rebuilds[0].remaining_seconds, Some(14));
}
