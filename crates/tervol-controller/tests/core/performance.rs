//! Decisions that depend on the servers' reported delays and loads.

use std::time::Duration;

use tervol_api::{EventKind, ServerMode};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::{complete_work, get_details, set_mode};
use crate::repair::report_proof_progress;

const RATE: u64 = 10 << 20;

/// One server's part of a report.
#[derive(Clone, Copy)]
struct Measurement {
    cause: DelayCause,
    delay_milliseconds: u64,
    rate: u64,
}

const NORMAL: Measurement = Measurement { cause: DelayCause::DiskWrite, delay_milliseconds: 1, rate: RATE };
const SLOW: Measurement = Measurement { delay_milliseconds: 20, ..NORMAL };

/// Each running server reports twice per second.
fn send_reports(fixture: &mut Fixture, second_count: u64, measure: impl Fn(ServerId) -> Measurement) {
    for _ in 0..2 * second_count {
        let running_servers = fixture.servers.iter().filter(|(_, server)| server.is_running);
        let mut server_ids = Vec::from_iter(running_servers.map(|(server_id, _)| *server_id));
        // A slow server is thus compared with reports of the same round, whatever its ID.
        server_ids.sort_by_key(|server_id| measure(*server_id).delay_milliseconds);
        for server_id in server_ids {
            let Measurement { cause, delay_milliseconds, rate } = measure(server_id);
            let volume_ids = fixture.core.get_state().get_servers()[&server_id].load.volumes.iter();
            let volumes = volume_ids.map(|&volume_id| VolumeLoad { volume_id, link_rate: rate / 2 });
            let mut report = PerformanceReport {
                load: TrafficLoad { write_rate: rate, read_rate: 0, link_rate: rate, base_lane_rate: 0 },
                busiest_volumes: volumes.take(MAX_REPORTED_VOLUME_COUNT).collect(),
                ..PerformanceReport::default()
            };
            report.delays[cause] =
                Some(MeanDelay { mean: Duration::from_millis(delay_milliseconds), sample_count: 100 });
            let telemetry = Some(Box::new(Telemetry { performance: Some(report), ..Telemetry::default() }));
            fixture.send(
                server_id,
                ControlRequest::Heartbeat(Heartbeat { telemetry, ..fixture.build_heartbeat(server_id) }),
            );
        }
        fixture.run_for(Duration::from_millis(500));
    }
}

/// Shows that the disks have headroom.
fn report_burst(fixture: &mut Fixture) {
    send_reports(fixture, 1, |_| Measurement { rate: 2 * RATE, ..SLOW });
}

fn report_slow_servers(fixture: &mut Fixture, second_count: u64, slow_ids: &[ServerId]) {
    send_reports(fixture, second_count, |server_id| if slow_ids.contains(&server_id) { SLOW } else { NORMAL });
}

#[test]
fn compare_no_server_with_those_of_another_pool() {
    let mut fixture = crate::pools::start_pools(3, 3);
    crate::pools::create_volume(&mut fixture, "db", "fast").unwrap();
    crate::pools::set_pool(&mut fixture, "db", "slow").unwrap();
    let slow_ids = [3, 4, 5].map(crate::pools::get_server_id);
    report_burst(&mut fixture);
    report_slow_servers(&mut fixture, 10, &slow_ids);
    assert!(slow_ids.iter().all(|server_id| !get_details(&fixture, *server_id).status.is_slow));
}

/// Returns whether a primary was allowed to leave a slow follower behind for good.
fn is_evictable(fixture: &Fixture) -> bool {
    fixture.sent.iter().any(|(_, command)| matches!(command, ControlCommand::BypassFollower { must_stay: false, .. }))
}

#[test]
fn leave_slow_server_only_for_one_in_its_zone() {
    for (zone_server_count, expected_move_count) in [(1, 0), (2, 1)] {
        let mut fixture = crate::zones::start_zones([2, 2, zone_server_count]);
        fixture.create_volume("db").unwrap();
        let mut server_ids = fixture.get_config().members.into_iter().map(|member| member.location.server_id);
        let slow_id = server_ids.find(|id| fixture.servers[id].registration.zone.as_str() == "c").unwrap();
        report_burst(&mut fixture);
        report_slow_servers(&mut fixture, 120, &[slow_id]);
        assert_eq!(fixture.count_events(EventKind::MoveStarted), expected_move_count);
        assert_eq!(is_evictable(&fixture), expected_move_count > 0);
    }
}

#[test]
fn move_the_primary_role_first_and_data_later() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(4);
    fixture.is_seal_automatic = true;
    report_burst(&mut fixture);
    report_slow_servers(&mut fixture, 1, &[primary]);
    assert_eq!(fixture.find_primary(), Some(primary));
    report_slow_servers(&mut fixture, 1, &[primary]);
    assert!(fixture.find_primary().is_some_and(|server_id| server_id != primary));
    assert_eq!(get_details(&fixture, primary).status.slow_cause, Some(DelayCause::DiskWrite));
    report_slow_servers(&mut fixture, 25, &[primary]);
    assert!(is_evictable(&fixture));
    assert_eq!(fixture.count_events(EventKind::MoveStarted), 0);

    report_slow_servers(&mut fixture, 6, &[primary]);
    complete_work(&mut fixture);
    fixture.run_for(Duration::from_secs(600));
    fixture.create_volume("second").unwrap();
    let status = get_details(&fixture, primary).status;
    assert_eq!((status.replica_count, status.is_slow, fixture.count_events(EventKind::ServerSlow)), (0, true, 1));
    fixture.restart_server(primary, |_| {});
    fixture.run_for(TIMEOUT);
    assert!(!get_details(&fixture, primary).status.is_slow);
    assert_eq!(fixture.count_events(EventKind::SlowFlagCleared), 1);
}

#[test]
fn keep_a_flag_across_leaders_until_the_server_recovers() {
    let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
    report_burst(&mut fixture);
    report_slow_servers(&mut fixture, 35, &[backup]);
    for (expected_cause, expected_clear_count) in [(Some(DelayCause::DiskWrite), 0), (None, 1)] {
        fixture.replace_leader();
        fixture.run_for(TIMEOUT * 5);
        assert_eq!(get_details(&fixture, backup).status.slow_cause, expected_cause);
        let event_counts = [EventKind::ServerSlow, EventKind::SlowFlagCleared].map(|kind| fixture.count_events(kind));
        assert_eq!(event_counts, [1, expected_clear_count]);
        report_slow_servers(&mut fixture, 61, &[]);
    }
}

#[test]
fn log_a_lasting_throttle_once_and_no_burst() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.set_report(&[], Vec::new());
    let throttle = Throttle { cause: ThrottleCause::Backup, replica_id: fixture.get_replica(backup) };
    for (second_count, expected_event_count) in [(4, 0), (4, 0), (60, 1), (60, 1)] {
        fixture.get_server(primary).reports[0].throttle = Some(throttle);
        fixture.run_for(Duration::from_secs(second_count));
        fixture.get_server(primary).reports[0].throttle = None;
        fixture.run_for(Duration::from_secs(3));
        assert_eq!(fixture.count_events(EventKind::GuestThrottled), expected_event_count);
    }
    let event = fixture.core.get_state().get_events().back().unwrap();
    assert_eq!(event.server.as_ref(), Some(&fixture.servers[&backup].registration.name));
    assert_eq!(event.detail, "requests wait for the link or disk of a backup");
}

#[test]
fn ignore_delays_that_peers_share_or_that_load_explains() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(4);
    let expected = fixture.get_config();
    // No disk has carried more, so all may be saturated.
    report_slow_servers(&mut fixture, 60, &[primary]);
    send_reports(&mut fixture, 5, |_| Measurement { rate: 8 * RATE, ..SLOW });
    send_reports(&mut fixture, 60, |id| Measurement {
        delay_milliseconds: if id == primary { 700 } else { 100 },
        ..NORMAL
    });
    send_reports(&mut fixture, 60, |_| SLOW);
    // The busiest disk throttles its guest, at a load that all disks once carried promptly.
    fixture.set_report(&[], Vec::new());
    let throttle = Throttle { cause: ThrottleCause::PrimaryDisk, replica_id: fixture.get_replica(primary) };
    fixture.get_server(primary).reports[0].throttle = Some(throttle);
    send_reports(&mut fixture, 60, |id| if id == primary { SLOW } else { Measurement { rate: RATE / 2, ..NORMAL } });
    fixture.get_server(primary).reports.clear();
    send_reports(&mut fixture, 60, |id| if id == primary { Measurement { rate: 3 * RATE, ..SLOW } } else { NORMAL });
    assert_eq!(fixture.get_config(), expected);
}

#[test]
fn suspect_a_throttling_disk_only_while_its_peers_have_no_queue() {
    for (peer_delay_milliseconds, expected_election_count) in [(90, 0), (10, 1)] {
        let (mut fixture, [primary, ..]) = Fixture::with_volume(4);
        let initial_count = fixture.count_events(EventKind::ElectionStarted);
        send_reports(&mut fixture, 5, |_| Measurement { rate: 8 * RATE, delay_milliseconds: 8, ..NORMAL });
        fixture.set_report(&[], Vec::new());
        let throttle = Throttle { cause: ThrottleCause::PrimaryDisk, replica_id: fixture.get_replica(primary) };
        fixture.get_server(primary).reports[0].throttle = Some(throttle);
        send_reports(&mut fixture, 10, |id| Measurement {
            delay_milliseconds: if id == primary { 1000 } else { peer_delay_milliseconds },
            ..NORMAL
        });
        assert_eq!(fixture.count_events(EventKind::ElectionStarted) - initial_count, expected_election_count);
    }
}

#[test]
fn suspect_no_server_while_its_peers_have_queues_for_any_resource() {
    for cause in [DelayCause::DiskRead, DelayCause::Processor] {
        for (initial_delay_milliseconds, is_suspected) in [(1, false), (10, true)] {
            let (mut fixture, [primary, ..]) = Fixture::with_volume(4);
            let measure = |delay_milliseconds, rate| Measurement { cause, delay_milliseconds, rate };
            send_reports(&mut fixture, 1, |_| measure(initial_delay_milliseconds, 8 * RATE));
            send_reports(&mut fixture, 10, |id| measure(if id == primary { 80 } else { 10 }, RATE));
            assert_eq!(get_details(&fixture, primary).status.is_slow, is_suspected, "cause={cause}");
        }
    }
}

#[test]
fn move_the_primary_of_a_flagged_server_only_to_a_faster_one() {
    let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
    fixture.is_seal_automatic = true;
    report_burst(&mut fixture);
    report_slow_servers(&mut fixture, 35, &[backup]);
    send_reports(&mut fixture, 5, |_| SLOW);
    crate::admin::retries::start_handover_election(&mut fixture, backup, 1);
    send_reports(&mut fixture, 5, |_| SLOW);
    assert_eq!(fixture.find_primary(), Some(backup));
    report_slow_servers(&mut fixture, 2, &[backup]);
    assert_ne!(fixture.find_primary(), Some(backup));
}

#[test]
fn cap_the_share_of_slow_servers() {
    let mut fixture = Fixture::new(40);
    (0..80).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    let slow_ids: Vec<_> = fixture.servers.keys().copied().step_by(5).collect();
    report_burst(&mut fixture);
    report_slow_servers(&mut fixture, 90, &slow_ids);
    let suspected_count = slow_ids.iter().filter(|id| get_details(&fixture, **id).status.is_slow).count();
    assert_eq!((suspected_count, fixture.count_events(EventKind::ServerSlow)), (4, 2));
}

fn remove_backup(fixture: &mut Fixture, [primary, first, second]: [ServerId; 3]) {
    fixture.kill_server(second);
    fixture.propose_members(&[primary, first]);
    set_mode(fixture, second, ServerMode::Removed).unwrap();
}

#[test]
fn replace_only_one_slow_learner() {
    let (mut fixture, members) = Fixture::with_volume(7);
    report_burst(&mut fixture);
    remove_backup(&mut fixture, members);
    let find_target = |fixture: &Fixture| fixture.find_session().unwrap().0;
    let first_target = find_target(&fixture);
    send_reports(&mut fixture, 60, |id| Measurement {
        delay_milliseconds: if id == first_target { 4 } else { 1 },
        ..NORMAL
    });
    assert_eq!(find_target(&fixture), first_target);
    report_slow_servers(&mut fixture, 35, &[first_target]);
    let second_target = find_target(&fixture);
    assert!(second_target != first_target && get_details(&fixture, first_target).status.is_slow);
    report_slow_servers(&mut fixture, 120, &[first_target, second_target]);
    assert_eq!(find_target(&fixture), second_target);
    report_slow_servers(&mut fixture, 120, &[second_target]);
    assert_eq!(find_target(&fixture), second_target);
}

#[test]
fn rebuild_from_the_less_busy_survivor() {
    for is_primary_busy in [false, true] {
        let (mut fixture, members @ [primary, first, _]) = Fixture::with_volume(4);
        let busy_id = if is_primary_busy { primary } else { first };
        send_reports(&mut fixture, 1, |id| Measurement { rate: if id == busy_id { 3 * RATE } else { RATE }, ..NORMAL });
        remove_backup(&mut fixture, members);
        assert_eq!(fixture.get_config().learners[0].source, is_primary_busy.then(|| fixture.get_replica(first)));
    }
}

#[test]
fn avoid_busy_servers_as_primaries_and_targets() {
    for busy_index in [0, 1] {
        let (mut fixture, members @ [primary, first, second]) = Fixture::with_volume(5);
        fixture.is_seal_automatic = true;
        let backups = [first, second];
        let spares: Vec<_> = fixture.servers.keys().copied().filter(|id| !members.contains(id)).collect();
        let busy_ids = [backups[busy_index], spares[busy_index]];
        send_reports(&mut fixture, 1, |id| Measurement {
            rate: if busy_ids.contains(&id) { 20 * RATE } else { RATE },
            ..NORMAL
        });
        set_mode(&mut fixture, primary, ServerMode::Draining).unwrap();
        complete_work(&mut fixture);
        assert_eq!(fixture.find_primary(), Some(backups[1 - busy_index]));
        assert!(fixture.has_vote(spares[1 - busy_index]));
    }
}

#[test]
fn place_new_volumes_on_busy_servers_too() {
    let (mut fixture, [busy_id, ..]) = Fixture::with_volume(4);
    send_reports(&mut fixture, 1, |id| Measurement { rate: if id == busy_id { 20 * RATE } else { RATE }, ..NORMAL });
    (0..11).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    assert_eq!(fixture.core.get_state().get_servers()[&busy_id].load.volumes.len(), 9);
}

/// Two volumes have disjoint servers. The second loses a backup and has no replacement yet.
#[test]
fn avoid_the_survivors_of_a_busy_degraded_volume_as_targets() {
    let (mut fixture, members) = Fixture::with_volume(9);
    let list_servers = |fixture: &Fixture, name| -> Vec<_> {
        let record = fixture.core.get_state().find_volume(name).unwrap();
        let mut locations: Vec<_> = record.config.iter_locations().collect();
        locations.sort_by_key(|location| record.config.find_primary_location() == Some(location));
        locations.into_iter().map(|location| location.server_id).collect()
    };
    ["degraded", "healthy"].iter().for_each(|name| drop(fixture.create_volume(name).unwrap()));
    let expected_targets = list_servers(&fixture, "healthy");
    // By capacity alone, the survivors are the better targets.
    for server_id in &expected_targets {
        fixture.get_server(*server_id).registration.capacity_bytes /= 2;
    }
    fixture.kill_server(list_servers(&fixture, "degraded")[0]);
    send_reports(&mut fixture, 1, |_| NORMAL);
    remove_backup(&mut fixture, members);
    assert!(expected_targets.contains(&fixture.find_session().unwrap().0));
}

#[test]
fn return_no_primary_to_a_server_that_was_slow_as_a_primary() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(3);
    fixture.is_seal_automatic = true;
    (0..8).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    report_burst(&mut fixture);
    report_slow_servers(&mut fixture, 3, &[primary]);
    for _ in 0..100 {
        report_slow_servers(&mut fixture, 1, &[]);
        complete_work(&mut fixture);
    }
    let status = get_details(&fixture, primary).status;
    assert_eq!((status.is_slow, status.primary_count), (false, 0));
}

#[test]
fn replace_a_suspected_learner_that_stalls_without_reports() {
    let (mut fixture, members) = Fixture::with_volume(5);
    report_burst(&mut fixture);
    remove_backup(&mut fixture, members);
    let (slow_target, _) = fixture.find_session().unwrap();
    report_slow_servers(&mut fixture, 25, &[slow_target]);
    fixture.run_for(Duration::from_secs(10));
    fixture.end_session(SessionEndReason::LearnerStalled);
    fixture.run_for(TIMEOUT);
    assert_ne!(fixture.find_session().unwrap().0, slow_target);
}

/// No server answers the link test.
#[test]
fn require_a_link_test_for_a_queue_but_not_for_loss() {
    for (cause, is_blamed) in [(DelayCause::Link, false), (DelayCause::PacketLoss, true)] {
        let (mut fixture, [_, backup, _]) = Fixture::with_volume(4);
        send_reports(&mut fixture, 1, |_| Measurement { cause, ..NORMAL });
        send_reports(&mut fixture, 5, |id| Measurement { cause, ..if id == backup { SLOW } else { NORMAL } });
        let is_tested = fixture.sent.iter().any(|(_, command)| matches!(command, ControlCommand::TestLink { .. }));
        assert_eq!((get_details(&fixture, backup).status.is_slow, is_tested), (is_blamed, !is_blamed));
    }
}

#[test]
fn move_the_slow_primary_of_a_degraded_volume() {
    let (mut fixture, members @ [primary, backup, _]) = Fixture::with_volume(4);
    report_burst(&mut fixture);
    remove_backup(&mut fixture, members);
    report_slow_servers(&mut fixture, 3, &[primary]);
    assert_eq!(fixture.find_primary(), Some(backup));
    assert!(fixture.find_session().is_some());
}

/// The copy takes 8 s. No server reports a delay, because no guest reads from a learner.
#[test]
fn replace_a_learner_that_is_slow_only_in_its_proof() {
    for (is_waiting_for_learner, proof_rate, is_replaced) in
        [(true, 2 << 20, true), (false, 2 << 20, false), (true, 40 << 20, false)]
    {
        let (mut fixture, members @ [primary, ..]) = Fixture::with_volume(5);
        remove_backup(&mut fixture, members);
        let (first_target, _) = fixture.find_session().unwrap();
        (0..=16).for_each(|step| report_proof_progress(&mut fixture, step * VOLUME_BYTES / 16, 0, 0));
        for step in 0..40 {
            let report = &mut fixture.get_server(primary).reports[0].rebuilds[0];
            report.is_waiting_for_learner_digest = is_waiting_for_learner;
            report.state.phase = RebuildPhase::Proving;
            report.state.proved_bytes = step * proof_rate / 2;
            fixture.run_for(TIMEOUT / 2);
        }
        assert_eq!(fixture.find_session().unwrap().0 != first_target, is_replaced, "proof_rate={proof_rate}");
    }
}

/// The disks have carried 20 MiB/s. A proof at 8 MiB/s can saturate one, and a proof that does not advance cannot.
#[test]
fn flag_no_server_for_a_delay_that_its_catch_up_may_cause() {
    for (proof_rate, expected_flag_count) in [(8 << 20, 0), (0, 1)] {
        let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(4);
        report_burst(&mut fixture);
        send_reports(&mut fixture, 1, |_| Measurement { rate: 2 * RATE, ..NORMAL });
        fixture.propose_members(&[primary, backup]);
        report_proof_progress(&mut fixture, VOLUME_BYTES, 0, 0);
        for second in 0..300 {
            let state = &mut fixture.get_server(primary).reports[0].rebuilds[0].state;
            (state.total_bytes, state.proved_bytes) = (1 << 40, second * proof_rate);
            report_slow_servers(&mut fixture, 1, &[learner]);
            assert!(second > 45 || fixture.count_events(EventKind::ServerSlow) == 0);
        }
        assert!(get_details(&fixture, learner).status.is_slow);
        assert_eq!(fixture.count_events(EventKind::ServerSlow), expected_flag_count);
    }
}

#[test]
fn end_a_move_with_the_flag_that_started_it() {
    for (is_leader_replaced, is_drained) in [(false, false), (true, false), (false, true)] {
        let (mut fixture, [_, backup, _]) = Fixture::with_volume(4);
        report_burst(&mut fixture);
        report_slow_servers(&mut fixture, 35, &[backup]);
        assert!(fixture.find_session().is_some());
        if is_leader_replaced {
            fixture.replace_leader();
        }
        if is_drained {
            set_mode(&mut fixture, backup, ServerMode::Draining).unwrap();
        }
        report_slow_servers(&mut fixture, 65, &[]);
        assert_eq!(fixture.count_events(EventKind::SlowFlagCleared), 1);
        assert_eq!(fixture.get_config().learners.len(), usize::from(is_drained));
        assert_eq!(fixture.count_events(EventKind::MoveStarted), 1);
    }
}
