use tervol_api::{ApiError, CloneRequest, ServerMode, VerifyResult};
use tervol_controller::{AdminReply, AdminRequest, SnapshotCommandKind, VolumeUpdate};
use tervol_protocol::{
    ClusterVersion, ControlRequest, Digest, HeldRange, HeldRegions, HoldCause, Lsn, REGION_BYTES, ServerId,
    SessionEndReason, VerifyOutcome, VerifyReport,
};

use crate::fixture::*;

/// The last of `members` differs from the others, and reports that.
pub fn report_divergence(fixture: &mut Fixture, members: [ServerId; 3], region: u64) {
    let [first, second, third] = members.map(|server_id| fixture.get_replica(server_id));
    let cause = HoldCause::Divergence { replica_groups: vec![vec![first, second], vec![third]] };
    let held_regions = HeldRegions::from_iter([HeldRange { regions: region..region + 1, cause }]);
    let volume_id = fixture.get_config().volume_id;
    fixture.send(members[2], ControlRequest::ReportDivergence { volume_id, held_regions });
}

fn resolve_divergence(fixture: &mut Fixture, server_id: ServerId) -> Result<AdminReply, ApiError> {
    let update = VolumeUpdate::ResolveDivergence { server: fixture.servers[&server_id].registration.name.clone() };
    fixture.execute(AdminRequest::UpdateVolume { name: "db".into(), update })
}

#[test]
fn name_regions_servers_and_next_command() {
    let (mut fixture, members) = Fixture::with_volume(4);
    report_divergence(&mut fixture, members, 1);
    let [first, second, third] = members.map(|server_id| fixture.servers[&server_id].registration.name.clone());
    let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
    let advice = status.describe_advice(&status.degraded_volumes).unwrap();
    assert!(advice.contains(&format!("byte_range=1048576..2097152 ({first} = {second} != {third})")), "{advice}");
    assert!(advice.contains("`tervol volume resolve db --keep SERVER`"), "{advice}");
    crate::operations::set_mode(&mut fixture, members[2], ServerMode::Draining).unwrap();
    fixture.run_for(REPLACEMENT_DELAY);
    assert_eq!(fixture.get_config().learners, []);
    let error = fixture.core.read_status(fixture.now).unwrap().get_server(&third).unwrap().placement_error.unwrap();
    assert!(error.contains("tervol volume resolve"), "{error}");
}

#[test]
fn keep_divergent_former_member_until_its_server_is_removed() {
    let (mut fixture, members @ [primary, backup, former_member]) = Fixture::with_volume(4);
    report_divergence(&mut fixture, members, 0);
    fixture.propose_members(&[primary, backup]);
    fixture.end_session(SessionEndReason::Diverged { regions: 0..1 });
    fixture.run_for(TIMEOUT * 2);
    let (spare, _) = fixture.find_session().unwrap();
    assert_ne!(spare, former_member);
    fixture.propose_members(&[primary, backup, spare]);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 2);
    crate::operations::set_mode(&mut fixture, former_member, ServerMode::Draining).unwrap();
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(fixture.get_config().learners[0].recopy_regions, None);
    let previous_mode_revision = fixture.core.get_state().get_servers()[&former_member].mode_revision;
    fixture.commit(tervol_controller::Command::SetServerMode {
        server_id: former_member,
        previous_mode_revision,
        mode: ServerMode::Removed,
    });
    fixture.run_for(TIMEOUT);
    assert!(fixture.get_config().learners.is_empty() && fixture.get_config().has_unresolved_divergence());
}

#[test]
fn refuse_resolution_without_divergence_or_in_sync_replica() {
    let (mut fixture, members @ [primary, backup, former_member]) = Fixture::with_volume(3);
    assert!(resolve_divergence(&mut fixture, primary).unwrap_err().to_string().contains("have not diverged"));
    report_divergence(&mut fixture, members, 0);
    fixture.propose_members(&[primary, backup]);
    assert!(resolve_divergence(&mut fixture, former_member).unwrap_err().to_string().contains("no in-sync replica"));
    assert!(fixture.get_config().has_unresolved_divergence());
}

#[test]
fn confirm_resolution_only_once_rejected_members_cannot_evict_the_chosen_one() {
    for is_chosen_evicted in [false, true] {
        let (mut fixture, [primary, backup, other]) = Fixture::with_volume(3);
        let (chosen, members) = match is_chosen_evicted {
            true => (other, [primary, backup, other]),
            false => (primary, [other, backup, primary]),
        };
        report_divergence(&mut fixture, members, 0);
        let update = VolumeUpdate::ResolveDivergence { server: fixture.servers[&chosen].registration.name.clone() };
        fixture.submit(AdminRequest::UpdateVolume { name: "db".into(), update }).unwrap();
        assert_eq!(fixture.core.poll_admin_reply(), None);
        fixture.propose_members(&[primary, backup]);
        let error = fixture.core.poll_admin_reply().unwrap().1.err();
        assert_eq!(error.map(|error| error.to_string().contains("was cancelled")), is_chosen_evicted.then_some(true));
    }
}

#[test]
fn cancel_resolution_if_chosen_replicas_diverge() {
    let (mut fixture, members @ [primary, backup, rejected]) = Fixture::with_volume(3);
    report_divergence(&mut fixture, members, 0);
    resolve_divergence(&mut fixture, backup).unwrap();
    report_divergence(&mut fixture, members, 2);
    assert!(fixture.get_config().is_replica_chosen(fixture.get_replica(primary)));
    report_divergence(&mut fixture, [primary, rejected, backup], 4);
    assert!(fixture.get_config().has_unresolved_divergence());
}

#[test]
fn fail_verification_of_equal_members_from_which_former_member_diverges() {
    let (mut fixture, members @ [primary, backup, former_member]) = Fixture::with_volume(3);
    report_divergence(&mut fixture, members, 0);
    fixture.propose_members(&[primary, backup]);
    let Ok(AdminReply::Verify(status)) = fixture.execute(AdminRequest::StartVerify { name: "db".into() }) else {
        panic!("the verification did not start");
    };
    let replicas = vec![fixture.get_replica(primary), fixture.get_replica(backup)];
    let report = VerifyReport {
        volume_id: fixture.get_config().volume_id,
        verify_id: status.verify_id,
        completed_bytes: 1,
        total_bytes: 1,
        outcome: Some(VerifyOutcome::Identical { replicas, lsn: Lsn(7), digest: Digest::default() }),
    };
    fixture.send(primary, ControlRequest::VerifyReport(report));
    let outcome = fixture.core.read_status(fixture.now).unwrap().get_verification(status.verify_id).unwrap().outcome;
    let Some(VerifyResult::Different { server, byte_range, .. }) = outcome else { panic!("outcome={outcome:?}") };
    assert_eq!((&server, byte_range), (&fixture.servers[&former_member].registration.name, 0..REGION_BYTES));
}

#[test]
fn name_divergence_in_refusal_of_clone() {
    let (mut fixture, members) = Fixture::with_volume(3);
    crate::retention::change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    report_divergence(&mut fixture, members, 0);
    let request = CloneRequest { name: "clone".into(), snapshot: "base".into(), idempotency_token: None };
    let result = fixture.execute(AdminRequest::CloneVolume { source_name: "db".into(), request });
    assert!(
        matches!(&result, Err(ApiError::PlacementImpossible { reason, .. }) if reason.contains("differ")),
        "{result:?}"
    );
}

#[test]
fn renew_content_id_of_snapshot_at_resolution() {
    let (mut fixture, members) = Fixture::with_volume(3);
    crate::retention::change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    let get_content_id =
        |fixture: &Fixture| fixture.core.get_state().find_volume("db").unwrap().registry.snapshots[0].content_id;
    let first_id = get_content_id(&fixture);
    report_divergence(&mut fixture, members, 0);
    assert!(matches!(resolve_divergence(&mut fixture, members[1]), Err(ApiError::ClusterVersionTooLow { .. })));
    fixture.commit(tervol_controller::Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    assert_eq!(get_content_id(&fixture), first_id);
    resolve_divergence(&mut fixture, members[1]).unwrap();
    assert_ne!(get_content_id(&fixture), first_id);
}
