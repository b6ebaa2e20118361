use tervol_api::{EventKind, Health, ServerMode};
use tervol_controller::AdminRequest;
use tervol_protocol::*;

use crate::fixture::*;

#[test]
fn remove_vote_of_old_or_replaced_disk_only() {
    type ChangeDisk = fn(&mut Registration);
    let cases: [(ChangeDisk, bool); 4] = [
        (|_| {}, true),
        (|registration| registration.disk_id = DiskId(2), false),
        (|registration| registration.boot_generation -= 1, false),
        (|registration| registration.wal_positions = 99.into(), false),
    ];
    for (index, (change_disk, expected_vote)) in cases.into_iter().enumerate() {
        let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
        fixture.get_server(backup).registration.wal_positions = 100.into();
        fixture.run_for(TIMEOUT / 2);
        let previous_version = fixture.get_config().config_version;
        fixture.restart_server(backup, change_disk);
        assert_eq!(fixture.has_vote(backup), expected_vote, "index={index}");
        assert_eq!(fixture.get_config().config_version == previous_version, expected_vote);
        assert_eq!(fixture.get_status().health, Health::Degraded);
        fixture.send(backup, ControlRequest::Heartbeat(fixture.build_heartbeat(backup)));
        assert_eq!(fixture.get_status().health, if expected_vote { Health::Healthy } else { Health::Degraded });
    }
}

#[test]
fn count_restarted_server_as_full_until_it_has_free_space() {
    for (free_bytes, is_full) in [(99, true), (100, false)] {
        let (mut fixture, [_, backups @ ..]) = Fixture::with_volume(3);
        for backup in backups {
            let mut heartbeat = fixture.build_heartbeat(backup);
            (heartbeat.space.is_full, heartbeat.space.min_free_bytes) = (true, 100);
            fixture.send(backup, ControlRequest::Heartbeat(heartbeat));
            fixture.restart_server(backup, |registration| registration.free_bytes = free_bytes);
        }
        assert_eq!(fixture.get_status().is_out_of_space, is_full);
    }
}

#[test]
fn refuse_other_disk_at_other_address_until_server_is_replaceable() {
    type EndWait = fn(&mut Fixture, String);
    let cases: [EndWait; 3] = [
        |fixture, _| fixture.run_for(REPLACEMENT_DELAY),
        |fixture, name| {
            for mode in [ServerMode::Removed, ServerMode::Active] {
                fixture.execute(AdminRequest::SetServerMode { name: name.clone(), mode }).unwrap();
            }
        },
        |fixture, name| _ = fixture.execute(AdminRequest::SetServerMode { name, mode: ServerMode::Removed }).unwrap(),
    ];
    for end_wait in cases {
        let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
        let start_second_process = |fixture: &mut Fixture| {
            fixture.restart_server(backup, |registration| {
                (registration.disk_id, registration.address) = (DiskId(2), "other:7000".into())
            });
            fixture.kill_server(backup);
        };
        // The first process is online at the first attempt, and has just been lost at the second.
        for _ in 0..2 {
            fixture.sent.clear();
            start_second_process(&mut fixture);
            assert!(fixture.has_vote(backup));
            assert!(fixture.sent.iter().any(|(_, command)| matches!(command, ControlCommand::NameInUse { .. })));
        }
        let name = fixture.get_server(backup).registration.name.clone();
        end_wait(&mut fixture, name);
        start_second_process(&mut fixture);
        assert_eq!(fixture.core.get_state().get_servers()[&backup].registration.disk_id, DiskId(2));
    }
}

#[test]
fn detect_rollback_under_a_later_leader() {
    let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
    fixture.get_server(backup).registration.wal_positions = 100.into();
    fixture.run_for(TIMEOUT * 6);
    fixture.replace_leader();
    fixture.restart_server(backup, |registration| registration.wal_positions = 99.into());
    assert!(!fixture.has_vote(backup));
}

#[test]
fn ignore_delayed_registration_of_earlier_boot() {
    let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
    fixture.restart_server(backup, |_| {});
    let delayed_heartbeat = fixture.build_heartbeat(backup);
    let delayed_registration = fixture.log.iter().rev().find_map(|command| match command {
        tervol_controller::Command::Register { registration, .. } => Some(Registration::clone(registration)),
        _ => None,
    });
    fixture.restart_server(backup, |_| {});
    for _ in 0..2 {
        fixture.send(backup, ControlRequest::Heartbeat(delayed_heartbeat.clone()));
        fixture.send(backup, ControlRequest::Register(delayed_registration.clone().unwrap()));
        assert_eq!(fixture.core.get_state().get_servers()[&backup].registration.boot_id, BootId(3));
        fixture.replace_leader();
    }
    assert!(fixture.has_vote(backup));
}

#[test]
fn start_election_when_primary_restarts() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(3);
    fixture.is_seal_automatic = false;
    fixture.restart_server(primary, |registration| registration.address = "moved:1".into());
    let config = fixture.get_config();
    assert_eq!((config.epoch, config.primary), (Epoch(2), None));
    assert_eq!(config.find_member(fixture.get_replica(primary)).unwrap().location.address, "moved:1");
}

#[test]
fn ignore_surrender_from_other_server_or_before_promotion() {
    let (mut fixture, [primary, backup, other]) = Fixture::with_volume(3);
    let config = fixture.get_config();
    let replica_id = fixture.get_replica(backup);
    let surrender =
        ControlRequest::SurrenderVote { volume_id: config.volume_id, replica_id, revision: config.revision };
    fixture.send(other, surrender.clone());
    assert!(fixture.has_vote(backup));
    fixture.send(backup, surrender.clone());
    assert!(!fixture.has_vote(backup));

    fixture.propose_members(&[primary, other]);
    fixture.propose_members(&[primary, other, backup]);
    fixture.send(backup, surrender);
    assert!(fixture.has_vote(backup));
    assert_eq!((fixture.get_replica(backup), fixture.count_events(EventKind::VoteLost)), (replica_id, 1));
}

#[test]
fn resend_assignments_on_fingerprint_mismatch() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(3);
    let config = fixture.get_config();
    // A mismatch that changes is an update in flight. One that repeats is a lost update.
    for (config_fingerprint, expected_count) in [(config.compute_fingerprint(), 0), (0, 0), (1, 0), (1, 1)] {
        fixture.sent.clear();
        fixture.send(
            primary,
            ControlRequest::Heartbeat(Heartbeat { config_fingerprint, ..fixture.build_heartbeat(primary) }),
        );
        assert_eq!(fixture.sent.len(), expected_count);
    }
    assert!(matches!(&fixture.sent[0].1, ControlCommand::Assignments { configs, .. } if *configs == [config]));
}

/// Starts a process with the disk and the address of `registration`, and returns whether it is refused.
fn start_process(fixture: &mut Fixture, server_id: ServerId, registration: &Registration) -> bool {
    fixture.sent.clear();
    fixture.restart_server(server_id, |current| *current = registration.clone());
    let is_refused = fixture.sent.iter().any(|(_, command)| matches!(command, ControlCommand::NameInUse { .. }));
    let recorded = &fixture.core.get_state().get_servers()[&server_id].registration;
    assert_eq!(recorded.boot_id != registration.boot_id, is_refused);
    is_refused
}

fn build_next_boot(registration: &Registration, boot_id: u64) -> Registration {
    Registration { boot_id: BootId(boot_id), boot_generation: registration.boot_generation + 1, ..registration.clone() }
}

/// Returns a backup whose WAL position the leader has heard, and its registration.
fn start_with_written_backup() -> (Fixture, ServerId, Registration) {
    let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
    fixture.get_server(backup).registration.wal_positions = 100.into();
    fixture.run_for(TIMEOUT / 2);
    let registration = fixture.get_server(backup).registration.clone();
    (fixture, backup, registration)
}

#[test]
fn restore_vote_only_if_absent_disk_returns_unchanged() {
    // Each case has the WAL positions with which the disk returns, and whether the member had surrendered its vote.
    let cases = [(&[100][..], false, true), (&[100], true, false), (&[99], false, false), (&[99, 500], false, false)];
    for (wal_positions, has_surrendered, expected_vote) in cases {
        let (mut fixture, backup, mut original) = start_with_written_backup();
        let VolumeConfig { volume_id, revision, .. } = fixture.get_config();
        if has_surrendered {
            let replica_id = fixture.get_replica(backup);
            fixture.send(backup, ControlRequest::SurrenderVote { volume_id, replica_id, revision });
        }
        for &wal_position in wal_positions {
            for disk_id in [2, 2, 3] {
                fixture.restart_server(backup, |registration| registration.disk_id = DiskId(disk_id));
                assert!(!fixture.has_vote(backup));
            }
            fixture.replace_leader();
            original = Registration { wal_positions: wal_position.into(), ..build_next_boot(&original, wal_position) };
            assert!(!start_process(&mut fixture, backup, &original));
        }
        assert_eq!(fixture.has_vote(backup), expected_vote, "wal_positions={wal_positions:?}");
    }
}

#[test]
fn keep_former_member_while_its_disk_is_absent() {
    let (mut fixture, [primary, backup, other]) = Fixture::with_volume(3);
    let replica_id = fixture.get_replica(backup);
    fixture.kill_server(backup);
    fixture.propose_members(&[primary, other]);
    for disk_id in [2, 1] {
        fixture.restart_server(backup, |registration| registration.disk_id = DiskId(disk_id));
    }
    assert_eq!(fixture.get_config().learners[0].location.replica_id, replica_id);
}

#[test]
fn refuse_copied_directory_at_other_address_until_original_is_absent() {
    let (mut fixture, backup, original) = start_with_written_backup();
    let copy = Registration { address: "copy:7000".into(), wal_positions: 99.into(), ..build_next_boot(&original, 50) };
    assert!(start_process(&mut fixture, backup, &copy) && fixture.has_vote(backup));
    fixture.kill_server(backup);
    fixture.run_for(TIMEOUT * 10);
    assert!(!start_process(&mut fixture, backup, &copy));
}

#[test]
fn stop_mutual_displacement_of_copies_with_equal_addresses() {
    let (mut fixture, backup, original) = start_with_written_backup();
    let copy = build_next_boot(&original, 50);
    assert!(!start_process(&mut fixture, backup, &copy) && !start_process(&mut fixture, backup, &original));
    fixture.replace_leader();
    for boot in [&copy, &build_next_boot(&copy, 51)] {
        assert!(start_process(&mut fixture, backup, boot));
    }
    fixture.kill_server(backup);
    fixture.run_for(TIMEOUT * 10);
    for boot_id in [60, 61] {
        assert!(!start_process(&mut fixture, backup, &build_next_boot(&original, boot_id)));
    }
}
