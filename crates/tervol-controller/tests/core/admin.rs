use std::collections::BTreeSet;

pub mod handoffs;
pub mod retries;
mod writer_model;

use tervol_api::{ApiError, CreateVolumeRequest, RebuildLimits, VerifyResult};
use tervol_controller::{AdminReply, AdminRequest};
use tervol_protocol::*;

use crate::fixture::*;

#[test]
fn validate_names_sizes_and_limits() {
    let mut fixture = Fixture::new(3);
    for name in ["", "-a", "..", "a/b", "a b", "é", &"a".repeat(65)] {
        assert_eq!(fixture.create_volume(name), Err(ApiError::InvalidName { name: name.into() }));
    }
    for size_bytes in [0, 512, MAX_VOLUME_BYTES + BLOCK_BYTES] {
        assert_eq!(fixture.execute(build_creation("db", size_bytes)), Err(ApiError::InvalidSize { size_bytes }));
    }
    assert!(fixture.execute(build_creation("Db_1.x-y", MAX_VOLUME_BYTES)).is_ok());
    let limits = RebuildLimits { target_slots: Some(0), ..RebuildLimits::default() };
    assert_eq!(
        fixture.execute(AdminRequest::SetRebuildLimits(limits)),
        Err(ApiError::InvalidLimit { parameter: "target_slots".into() })
    );
}

#[test]
fn repeat_creation_only_with_same_token() {
    let mut fixture = Fixture::new(3);
    let build_request = |token| {
        AdminRequest::CreateVolume(CreateVolumeRequest {
            name: "db".into(),
            size_bytes: 4096,
            idempotency_token: Some(token),
            import_token: None,
            pool: Default::default(),
        })
    };
    let reply = fixture.execute(build_request(1)).unwrap();
    assert_eq!(fixture.execute(build_request(1)), Ok(reply));
    assert_eq!(fixture.execute(build_request(2)), Err(ApiError::VolumeExists { name: "db".into() }));
}

#[test]
fn place_on_distinct_racks_and_balance_concurrent_creations() {
    let registrations =
        (0..12).map(|index| build_registration(index, format!("host-{}", index / 2), format!("rack-{}", index / 4)));
    let mut fixture = Fixture::with_servers(registrations);
    for index in 0..120 {
        fixture
            .core
            .submit_admin_request(fixture.now, build_creation(&format!("volume-{index}"), VOLUME_BYTES))
            .unwrap();
    }
    fixture.run_until_idle();
    let state = fixture.core.get_state();
    for record in state.get_volumes().values() {
        let racks =
            record.config.iter_locations().map(|location| &fixture.servers[&location.server_id].registration.rack);
        assert_eq!(racks.collect::<BTreeSet<_>>().len(), 3);
    }
    for server in state.get_servers().values() {
        assert_eq!(server.load.volumes.len(), 30);
        assert!((8..=12).contains(&server.load.primary_count), "primary_count={}", server.load.primary_count);
    }
}

#[test]
fn share_rack_but_never_host() {
    let build_fixture = |host_count| {
        Fixture::with_servers(
            (0..4).map(|index| build_registration(index, format!("host-{}", index % host_count), "rack".into())),
        )
    };
    assert!(build_fixture(3).create_volume("db").is_ok());
    let error = build_fixture(2).create_volume("db").unwrap_err();
    assert!(error.to_string().contains("2 share a host"), "error={error}");
}

#[test]
fn fence_attachments_and_ignore_replays() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let other_gateway = NodeId::Gateway(GatewayId(2));
    let refusal = Some(Err(AttachError::AttachedElsewhere { name: "db".into() }));
    let first = fixture.get_config().attachment.unwrap();
    assert_eq!(fixture.attach(GATEWAY, 1, false), Some(Ok(first)));
    let second = fixture.attach(GATEWAY, 2, false).unwrap().unwrap();
    assert!(second.generation > first.generation);
    assert_eq!(fixture.attach(GATEWAY, 1, true), None);
    assert_eq!(fixture.attach(other_gateway, 1, false), refusal);

    let forced = fixture.attach(other_gateway, 2, true).unwrap().unwrap();
    assert!(fixture.sent.contains(&(GATEWAY, ControlCommand::Volume(fixture.get_config()))));
    assert_eq!(fixture.attach(GATEWAY, 2, true), refusal);
    for generation in [second.generation, forced.generation] {
        fixture.deliver(GATEWAY, ControlRequest::Detach { volume_id: fixture.get_config().volume_id, generation });
    }
    fixture.run_until_idle();
    assert_eq!(fixture.get_config().attachment, Some(forced));
}

#[test]
fn keep_later_volume_when_deletion_is_repeated() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    let volume_id = Some(fixture.get_config().volume_id.0);
    let query =
        tervol_api::DeleteVolumeQuery { with_snapshots: true, is_purged: true, volume_id, idempotency_token: None };
    let deletion = AdminRequest::DeleteVolume { name: "db".into(), query };
    assert_eq!(fixture.execute(deletion.clone()), Ok(AdminReply::Done));
    fixture.create_volume("db").unwrap();
    assert_eq!(fixture.execute(deletion), Err(ApiError::UnknownVolume { name: "db".into() }));
}

#[test]
fn delete_only_detached_volume() {
    let (mut fixture, servers) = Fixture::with_volume(3);
    let volume_id = fixture.get_config().volume_id;
    let query = tervol_api::DeleteVolumeQuery { is_purged: true, ..Default::default() };
    let deletion = AdminRequest::DeleteVolume { name: "db".into(), query };
    assert_eq!(fixture.execute(deletion.clone()), Err(ApiError::VolumeAttached { name: "db".into() }));
    fixture
        .execute(AdminRequest::UpdateVolume {
            name: "db".into(),
            update: tervol_controller::VolumeUpdate::Detach { is_forced: true },
        })
        .unwrap();
    assert_eq!(fixture.execute(deletion), Ok(AdminReply::Done));
    for server_id in servers {
        let deletion = ControlCommand::VolumeDeleted {
            timeline_id: Default::default(),
            cluster_id: Default::default(),
            volume_id,
            revision: fixture.core.get_state().get_revision(),
        };
        assert!(fixture.sent.contains(&(NodeId::Server(server_id), deletion)));
        assert_eq!(fixture.core.get_state().get_servers()[&server_id].load, Default::default());
    }
}

#[test]
fn hand_over_to_target_and_retry_if_it_is_behind() {
    let (mut fixture, [primary, backup, target]) = Fixture::with_volume(3);
    fixture.is_seal_automatic = false;
    let server = fixture.servers[&target].registration.name.clone();
    fixture.submit(AdminRequest::SetPrimary { name: "db".into(), server }).unwrap();
    for target_lsn in [9, 10] {
        assert!(fixture.core.poll_admin_reply().is_none());
        fixture.run_for(TIMEOUT);
        let (VolumeConfig { volume_id, epoch, .. }, replica_id) = (fixture.get_config(), fixture.get_replica(target));
        let current_primary = fixture.find_primary().unwrap();
        let preparation = ControlCommand::PrepareHandover { volume_id, epoch, target: replica_id };
        assert!(fixture.sent.contains(&(NodeId::Server(current_primary), preparation)));
        fixture.send(current_primary, ControlRequest::HandoverReady { volume_id, epoch, target: replica_id });
        fixture.seal(primary, 10, true);
        fixture.seal(backup, 10, true);
        fixture.seal(target, target_lsn, true);
        assert_eq!(fixture.find_primary() == Some(target), target_lsn == 10);
    }
    assert!(fixture.core.poll_admin_reply().unwrap().1.is_ok());
}

#[test]
fn fail_handover_to_learner_or_after_deadline() {
    let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    let [to_learner, to_backup] = [learner, backup].map(|server_id| AdminRequest::SetPrimary {
        name: "db".into(),
        server: fixture.servers[&server_id].registration.name.clone(),
    });
    assert!(matches!(fixture.execute(to_learner), Err(ApiError::NotInSync { .. })));
    fixture.submit(to_backup).unwrap();
    fixture.run_for(TIMEOUT * 20);
    assert!(matches!(fixture.core.poll_admin_reply(), Some((_, Err(ApiError::Timeout { .. })))));
}

#[test]
fn report_verification_outcome_or_interruption() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    let volume_id = fixture.get_config().volume_id;
    let start_verification =
        |fixture: &mut Fixture| match fixture.execute(AdminRequest::StartVerify { name: "db".into() }) {
            Ok(AdminReply::Verify(status)) => status.verify_id,
            other => panic!("expected a verification, got {other:?}"),
        };
    let get_outcome =
        |fixture: &Fixture, id| fixture.core.read_status(fixture.now).unwrap().get_verification(id).unwrap().outcome;

    let verify_id = start_verification(&mut fixture);
    assert!(fixture.sent.contains(&(NodeId::Server(primary), ControlCommand::Verify { volume_id, verify_id })));
    let differences = vec![ReplicaDifference { replica_id: fixture.get_replica(backup), regions: 1..END_REGION }];
    let outcome = Some(VerifyOutcome::Different { differences, lsn: Lsn(7) });
    let report = ControlRequest::VerifyReport(VerifyReport {
        volume_id,
        verify_id,
        completed_bytes: 1,
        total_bytes: 1,
        outcome,
    });
    fixture.send(backup, report.clone());
    assert_eq!(get_outcome(&fixture, verify_id), None);
    fixture.send(primary, report);
    let server = fixture.servers[&backup].registration.name.clone();
    let byte_range = REGION_BYTES..VOLUME_BYTES;
    let differences = vec![tervol_api::DifferentRange { server: server.clone(), byte_range: byte_range.clone() }];
    assert_eq!(
        get_outcome(&fixture, verify_id),
        Some(VerifyResult::Different { server, byte_range, lsn: Lsn(7), differences })
    );

    let verify_id = start_verification(&mut fixture);
    fixture.suspect_primary(GATEWAY);
    assert_eq!(get_outcome(&fixture, verify_id), Some(VerifyResult::Interrupted));
}

/// The first verification may have passed a block before its damage.
#[test]
fn give_no_verification_the_outcome_of_an_earlier_one() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(3);
    let volume_id = fixture.get_config().volume_id;
    let [first_id, second_id, third_id] =
        [(); 3].map(|()| match fixture.execute(AdminRequest::StartVerify { name: "db".into() }) {
            Ok(AdminReply::Verify(status)) => status.verify_id,
            other => panic!("expected a verification, got {other:?}"),
        });
    assert!(first_id != second_id && second_id == third_id, "verify_ids={:?}", [first_id, second_id, third_id]);
    let send_report = |fixture: &mut Fixture, outcome| {
        let report = VerifyReport { volume_id, verify_id: first_id, completed_bytes: 1, total_bytes: 1, outcome };
        fixture.send(primary, ControlRequest::VerifyReport(report));
        fixture.run_for(TIMEOUT);
    };
    let request = (NodeId::Server(primary), ControlCommand::Verify { volume_id, verify_id: second_id });
    (0..100).for_each(|_| send_report(&mut fixture, None));
    assert!(!fixture.sent.contains(&request));
    let outcome = VerifyOutcome::Identical { replicas: Vec::new(), lsn: Lsn(7), digest: Digest::default() };
    send_report(&mut fixture, Some(outcome));
    assert!(fixture.sent.contains(&request));
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_verification(second_id).unwrap().outcome, None);
}

#[test]
fn keep_verify_id_exact_in_json_after_a_long_log() {
    let (mut fixture, _) = Fixture::with_volume(3);
    fixture.core.start_leading(fixture.now, 3 << 21);
    fixture.run_for(TIMEOUT);
    let Ok(AdminReply::Verify(status)) = fixture.execute(AdminRequest::StartVerify { name: "db".into() }) else {
        panic!("the verification did not start");
    };
    assert!(fixture.core.read_status(fixture.now).unwrap().get_verification(status.verify_id as f64 as u64).is_ok());
}
