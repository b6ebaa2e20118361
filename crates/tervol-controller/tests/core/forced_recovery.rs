//! A recovery plan states every loss, and its confirmation causes no other.

use tervol_api::{ApiError, EventKind, RecoveryOutcome, ServerMode, WriteLoss};
use tervol_controller::{AdminReply, AdminRequest, SnapshotCommandKind as Kind};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::{get_details, set_mode};
use crate::retention::{change_snapshots, submit_change};

/// Returns the `plan_id` and the stated loss.
fn plan_recovery(fixture: &mut Fixture, survivor: ServerId) -> (u64, WriteLoss) {
    match inspect_survivor(fixture, survivor, None) {
        (plan_id, Some(RecoveryOutcome::Planned(plan))) => (plan_id, plan.write_loss),
        (_, outcome) => panic!("outcome={outcome:?}"),
    }
}

/// `server` is the argument of `--from`.
fn inspect_survivor(
    fixture: &mut Fixture,
    survivor: ServerId,
    server: Option<String>,
) -> (u64, Option<RecoveryOutcome>) {
    inspect_with_report(fixture, survivor, server, |report| report)
}

fn inspect_with_report(
    fixture: &mut Fixture,
    survivor: ServerId,
    server: Option<String>,
    modify_report: impl FnOnce(InspectionReport) -> InspectionReport,
) -> (u64, Option<RecoveryOutcome>) {
    let reply = fixture.execute(AdminRequest::PlanRecovery { name: "db".into(), server });
    let Ok(AdminReply::Recovery(status)) = reply else { panic!("reply={reply:?}") };
    let report = InspectionReport {
        volume_id: fixture.get_config().volume_id,
        replica_id: fixture.get_replica(survivor),
        inspection_id: status.plan_id,
        position: Position::default(),
        is_complete: true,
        is_suspect: false,
        complete_lsn: Lsn(0),
        uncommitted_snapshot_ids: Vec::new(),
        has_partial_import: false,
        snapshots: Some(list_registered_snapshots(fixture)),
        completed_bytes: 0,
        total_bytes: 0,
        damage: Some(Damage::default()),
    };
    fixture.send(survivor, ControlRequest::InspectionReport(modify_report(report)));
    (status.plan_id, fixture.core.read_status(fixture.now).unwrap().get_recovery_plan(status.plan_id).unwrap().outcome)
}

fn list_registered_snapshots(fixture: &Fixture) -> Vec<SavedSnapshot> {
    let snapshots = fixture.core.get_state().find_volume("db").unwrap().registry.snapshots.iter();
    snapshots
        .map(|snapshot| SavedSnapshot { id: snapshot.id, lsn: snapshot.lsn, size_bytes: snapshot.size_bytes })
        .collect()
}

/// Kills the primary and one backup. Returns their servers, and then the survivor.
fn kill_two_servers(fixture: &mut Fixture) -> [ServerId; 3] {
    let mut servers: Vec<_> = fixture.servers.keys().copied().collect();
    servers.sort_by_key(|server_id| Some(*server_id) != fixture.find_primary());
    servers[..2].iter().rev().for_each(|server_id| fixture.kill_server(*server_id));
    fixture.suspect_primary(NodeId::Server(servers[2]));
    fixture.run_for(TIMEOUT * 3);
    servers.try_into().unwrap()
}

fn recover_from_backup(fixture: &mut Fixture) {
    let [.., survivor] = kill_two_servers(fixture);
    let (plan_id, _) = plan_recovery(fixture, survivor);
    fixture.execute(AdminRequest::Recover { name: "db".into(), plan_id }).unwrap();
}

#[test]
fn confirm_retried_recovery_at_next_leader() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let [.., survivor] = kill_two_servers(&mut fixture);
    let (plan_id, _) = plan_recovery(&mut fixture, survivor);
    let build_request = |idempotency_token| AdminRequest::RecoverOnce { name: "db".into(), plan_id, idempotency_token };
    fixture.execute(build_request(7)).unwrap();
    fixture.execute(build_request(7)).unwrap();
    assert!(fixture.execute(build_request(8)).is_err());
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 3);
    fixture.execute(build_request(7)).unwrap();
    assert_eq!(fixture.count_events(EventKind::ForcedRecovery), 1);
}

#[test]
fn refuse_plan_after_temporary_return_of_server() {
    let (mut fixture, _) = Fixture::with_volume(3);
    fixture.is_seal_automatic = false;
    let [_, backup, survivor] = kill_two_servers(&mut fixture);
    let (plan_id, write_loss) = plan_recovery(&mut fixture, survivor);
    assert_eq!(write_loss, WriteLoss::Recent);
    // Without the survivor, the return starts no election that would invalidate the plan too.
    fixture.kill_server(survivor);
    fixture.restart_server(backup, |_| ());
    fixture.run_for(TIMEOUT);
    fixture.kill_server(backup);
    fixture.restart_server(survivor, |_| ());
    fixture.run_for(TIMEOUT);
    let result = fixture.execute(AdminRequest::Recover { name: "db".into(), plan_id });
    assert!(matches!(result, Err(ApiError::RecoveryPlanOutdated { .. })), "result={result:?}");
}

#[test]
fn state_unknown_loss_after_outage_of_controllers() {
    let (mut fixture, [primary, backup, survivor]) = Fixture::with_volume(3);
    [primary, backup].into_iter().for_each(|server_id| fixture.get_server(server_id).is_running = false);
    fixture.replace_leader();
    fixture.restart_server(survivor, |_| ());
    fixture.run_for(TIMEOUT * 10);
    fixture.suspect_primary(NodeId::Server(survivor));
    assert_eq!(plan_recovery(&mut fixture, survivor).1, WriteLoss::SinceDeparture { unix_milliseconds: None });
}

#[test]
fn plan_no_recovery_while_backup_reaches_primary_that_leader_does_not() {
    let (mut fixture, [primary, backup, survivor]) = Fixture::with_volume(4);
    [primary, backup].into_iter().for_each(|server_id| fixture.get_server(server_id).is_running = false);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT);
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_resumption_plan().unheard_server_count, 2);
    let reply = fixture.execute(AdminRequest::PlanRecovery { name: "db".into(), server: None });
    let Ok(AdminReply::Recovery(status)) = reply else { panic!("reply={reply:?}") };
    fixture.run_for(TIMEOUT * 6);
    let reader = fixture.core.read_status(fixture.now).unwrap();
    assert_eq!(reader.get_resumption_plan().unheard_server_count, 0);
    let outcome = reader.get_recovery_plan(status.plan_id).unwrap().outcome;
    let Some(RecoveryOutcome::Refused { reason }) = outcome else { panic!("outcome={outcome:?}") };
    assert!(reason.contains("still reaches the primary"), "reason={reason}");

    fixture.suspect_primary(NodeId::Server(survivor));
    plan_recovery(&mut fixture, survivor);
}

#[test]
fn list_volume_whose_second_replica_has_no_target() {
    for (server_count, expected) in [(3, &["db"][..]), (4, &[])] {
        let (mut fixture, [primary, backup, _]) = Fixture::with_volume(server_count);
        [primary, backup].into_iter().for_each(|server_id| fixture.kill_server(server_id));
        let plan = fixture.core.read_status(fixture.now).unwrap().get_resumption_plan();
        assert_eq!(plan.volumes_without_quorum, ["db"]);
        assert_eq!(plan.volumes_without_target, expected, "server_count={server_count}");
    }
}

#[test]
fn state_no_time_for_disk_restored_after_eviction() {
    for is_restored in [false, true] {
        let (mut fixture, [primary, backup, survivor]) = Fixture::with_volume(3);
        fixture.kill_server(survivor);
        fixture.propose_members(&[primary, backup]);
        [backup, primary].into_iter().for_each(|server_id| fixture.kill_server(server_id));
        fixture.restart_server(survivor, |registration| registration.boot_generation -= u64::from(is_restored));
        fixture.run_for(TIMEOUT * 3);
        let expected = WriteLoss::SinceDeparture { unix_milliseconds: (!is_restored).then_some(0) };
        assert_eq!(plan_recovery(&mut fixture, survivor).1, expected);
    }
}

#[test]
fn cancel_import_and_its_pending_snapshot() {
    let (mut fixture, abort) = crate::imports::start_last_step();
    recover_from_backup(&mut fixture);
    let result = crate::imports::execute_step(&mut fixture, 1, &abort);
    assert!(matches!(result, Err(ApiError::ImportSuperseded { .. })), "result={result:?}");
    assert_eq!(fixture.count_events(EventKind::SnapshotCreated), 1);
    assert!(fixture.get_status().is_incomplete);
}

#[test]
fn complete_volume_whose_import_has_not_attached() {
    let (mut fixture, start, _) = crate::imports::prepare_import();
    crate::imports::submit_step(&mut fixture, 1, &tervol_controller::ImportStep::Start(start));
    fixture.run_for(TIMEOUT * 21);
    assert!(fixture.core.poll_admin_reply().unwrap().1.is_err() && fixture.get_status().is_incomplete);
    recover_from_backup(&mut fixture);
    assert!(!fixture.get_status().is_incomplete);
}

#[test]
fn refuse_plan_that_omits_pending_rollback() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    change_snapshots(&mut fixture, Kind::Create, "first").unwrap();
    let [.., survivor] = kill_two_servers(&mut fixture);
    fixture.run_for(TIMEOUT * 21);
    let (plan_id, _) = plan_recovery(&mut fixture, survivor);
    submit_change(&mut fixture, Kind::Rollback, "first");
    let result = fixture.execute(AdminRequest::Recover { name: "db".into(), plan_id });
    assert!(matches!(result, Err(ApiError::RecoveryPlanOutdated { .. })), "result={result:?}");
    let (plan_id, _) = plan_recovery(&mut fixture, survivor);
    let status = fixture.core.read_status(fixture.now).unwrap().get_recovery_plan(plan_id).unwrap();
    assert_eq!(serde_json::json!(status)["outcome"]["pending_rollback"], "first");
}

#[test]
fn cancel_pending_rollback() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    change_snapshots(&mut fixture, Kind::Create, "first").unwrap();
    submit_change(&mut fixture, Kind::Rollback, "first");
    fixture.run_for(TIMEOUT * 21);
    assert!(matches!(fixture.core.poll_admin_reply().unwrap().1, Err(ApiError::Timeout { .. })));
    recover_from_backup(&mut fixture);
    assert_eq!(fixture.get_config().snapshot_operation.unwrap().action, SnapshotAction::Synchronize);
}

#[test]
fn advise_recovery_instead_of_restart_of_removed_servers() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let [lost_servers @ .., _] = kill_two_servers(&mut fixture);
    for server_id in lost_servers {
        assert!(!fixture.get_status().needs_recovery);
        set_mode(&mut fixture, server_id, ServerMode::Removed).unwrap();
    }
    let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
    let advice = status.describe_advice(&status.degraded_volumes).unwrap();
    assert!(advice.contains("`tervol volume recover db`") && !advice.contains("Restart"), "advice={advice}");
}

#[test]
fn finish_no_drain_before_retained_replica_is_discarded() {
    let (mut fixture, [server_id, ..]) = Fixture::with_volume(3);
    let replica_id = fixture.get_replica(server_id);
    recover_from_backup(&mut fixture);
    set_mode(&mut fixture, server_id, ServerMode::Draining).unwrap();
    assert!(get_details(&fixture, server_id).stop_blocker.unwrap().contains("discard-replicas"));
    let update = tervol_controller::VolumeUpdate::DiscardReplicas(vec![replica_id]);
    fixture.execute(AdminRequest::UpdateVolume { name: "db".into(), update }).unwrap();
    assert_eq!(get_details(&fixture, server_id).stop_blocker, None);
    assert_eq!(fixture.get_status().retained_replicas.len(), 1);
}

#[test]
fn require_choice_of_survivor_and_list_its_held_ranges() {
    let (mut fixture, members) = Fixture::with_volume(3);
    crate::divergence::report_divergence(&mut fixture, members, 1);
    let [.., survivor] = kill_two_servers(&mut fixture);
    let (_, outcome) = inspect_survivor(&mut fixture, survivor, None);
    assert!(matches!(&outcome, Some(RecoveryOutcome::Refused { reason }) if reason.contains("--from")), "{outcome:?}");
    let server = fixture.servers[&survivor].registration.name.clone();
    let (_, outcome) = inspect_survivor(&mut fixture, survivor, Some(server));
    let Some(RecoveryOutcome::Planned(plan)) = outcome else { panic!("outcome={outcome:?}") };
    assert_eq!(plan.held_byte_ranges[0], REGION_BYTES..2 * REGION_BYTES);
}

/// Later epochs, from a failover or a cold start, keep a snapshot that was saved.
#[test]
fn keep_uncommitted_snapshot_of_survivor_that_has_its_epoch() {
    for (epoch_lag, expected) in [(0, &[] as &[&str]), (1, &["base"])] {
        let (mut fixture, _) = Fixture::with_volume(3);
        fixture.commit(tervol_controller::Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
        change_snapshots(&mut fixture, Kind::Create, "base").unwrap();
        let position = Position { epoch: Epoch(fixture.get_config().epoch.0 - epoch_lag), lsn: Lsn(1000) };
        let uncommitted_snapshot_ids =
            vec![fixture.core.get_state().find_volume("db").unwrap().registry.snapshots[0].id];
        fixture.suspect_primary(NodeId::Server(fixture.find_primary().unwrap()));
        let [.., survivor] = kill_two_servers(&mut fixture);
        assert!(fixture.get_config().epoch.0 > position.epoch.0 + 1, "a later epoch has had a primary");
        let modify_report = |report| InspectionReport { position, uncommitted_snapshot_ids, ..report };
        let (_, outcome) = inspect_with_report(&mut fixture, survivor, None, modify_report);
        let Some(RecoveryOutcome::Planned(plan)) = outcome else { panic!("outcome={outcome:?}") };
        assert_eq!(plan.damaged_snapshots, expected);
    }
}

#[test]
fn name_each_snapshot_that_the_survivor_lacks() {
    let (mut fixture, _) = Fixture::with_volume(3);
    for name in ["first", "second"] {
        change_snapshots(&mut fixture, Kind::Create, name).unwrap();
    }
    let [first, second] = list_registered_snapshots(&fixture)[..] else { panic!("two snapshots exist") };
    let position = Position { epoch: fixture.get_config().epoch, lsn: second.lsn };
    let [.., survivor] = kill_two_servers(&mut fixture);
    let server = fixture.servers[&survivor].registration.name.clone();
    let other_history = SavedSnapshot { lsn: Lsn(second.lsn.0 + 1), ..second };
    for (snapshots, is_complete, expected) in [
        (Some(vec![first, second]), true, &[] as &[&str]),
        (Some(vec![first]), true, &["second"]),
        (Some(vec![first, other_history]), true, &["second"]),
        (Some(Vec::new()), false, &["first", "second"]),
    ] {
        let modify_report = |report| InspectionReport { position, snapshots, is_complete, ..report };
        let (_, outcome) = inspect_with_report(&mut fixture, survivor, Some(server.clone()), modify_report);
        let Some(RecoveryOutcome::Planned(plan)) = outcome else { panic!("outcome={outcome:?}") };
        assert_eq!(plan.damaged_snapshots, expected);
    }
}

#[test]
fn separate_missing_from_uncertain_snapshots_of_survivor_that_lists_none() {
    let (mut fixture, _) = Fixture::with_volume(3);
    for name in ["first", "second"] {
        change_snapshots(&mut fixture, Kind::Create, name).unwrap();
    }
    let (first_epoch, lsn) = (fixture.get_config().epoch, list_registered_snapshots(&fixture)[0].lsn);
    fixture.suspect_primary(NodeId::Server(fixture.find_primary().unwrap()));
    let last_epoch = fixture.get_config().epoch;
    let [.., survivor] = kill_two_servers(&mut fixture);
    for (epoch, expected) in [(first_epoch, vec!["first".to_owned()]), (last_epoch, Vec::new())] {
        let modify_report = |report| InspectionReport { position: Position { epoch, lsn }, snapshots: None, ..report };
        let (_, outcome) = inspect_with_report(&mut fixture, survivor, None, modify_report);
        let Some(RecoveryOutcome::Planned(plan)) = outcome else { panic!("outcome={outcome:?}") };
        assert_eq!((plan.damaged_snapshots, plan.uncertain_snapshots), (vec!["second".to_owned()], Some(expected)));
    }
}

/// The lost primary's report commits late.
#[test]
fn refuse_plan_that_precedes_a_snapshot() {
    let (mut fixture, _) = Fixture::with_volume(3);
    submit_change(&mut fixture, Kind::Create, "late");
    let [.., survivor] = kill_two_servers(&mut fixture);
    fixture.run_for(TIMEOUT * 21);
    while fixture.core.poll_admin_reply().is_some() {}
    let (plan_id, _) = plan_recovery(&mut fixture, survivor);
    let config = fixture.get_config();
    let operation_id = config.snapshot_operation.unwrap().id;
    let report = SnapshotReport {
        volume_id: config.volume_id,
        epoch: config.epoch,
        operation_id,
        snapshots: vec![SavedSnapshot { id: SnapshotId(operation_id.0), lsn: Lsn(9), size_bytes: VOLUME_BYTES }],
        is_barrier_intact: false,
    };
    fixture.commit(tervol_controller::Command::FinishSnapshotOperation(report));
    let result = fixture.execute(AdminRequest::Recover { name: "db".into(), plan_id });
    assert_eq!(result, Err(ApiError::RecoveryPlanOutdated { reason: "a snapshot has been created".into() }));
}

#[test]
fn recover_differing_replicas_with_snapshots_only_once_their_content_ids_can_change() {
    let (mut fixture, members) = Fixture::with_volume(3);
    change_snapshots(&mut fixture, Kind::Create, "base").unwrap();
    let get_content_id =
        |fixture: &Fixture| fixture.core.get_state().find_volume("db").unwrap().registry.snapshots[0].content_id;
    let content_id = get_content_id(&fixture);
    crate::divergence::report_divergence(&mut fixture, members, 1);
    let [.., survivor] = kill_two_servers(&mut fixture);
    let server = fixture.servers[&survivor].registration.name.clone();
    let (plan_id, _) = inspect_survivor(&mut fixture, survivor, Some(server));
    let request = AdminRequest::Recover { name: "db".into(), plan_id };
    assert!(matches!(fixture.execute(request.clone()), Err(ApiError::ClusterVersionTooLow { .. })));
    fixture.commit(tervol_controller::Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    fixture.execute(request).unwrap();
    assert_ne!(get_content_id(&fixture), content_id);
}
