use tervol_controller::api::{ApiError, CloneRequest, VerifyResult};
use tervol_controller::{AdminReply, AdminRequest, SnapshotCommandKind};
use tervol_protocol::{
    ControlRequest, Digest, Dispute, Lsn, ProofTag, REGION_BYTES, ServerId, SessionEndReason, VerifyOutcome,
    VerifyReport,
};

use crate::fixture::*;

#[test]
fn remove_drained_disputing_member_without_spare_server() {
    let (mut fixture, [primary, backup, former_member]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    for _ in 0..3 {
        fixture.end_session(SessionEndReason::UnconfirmedMismatch { regions: 0..1 });
        fixture.run_for(TIMEOUT * 2);
    }
    assert_eq!(fixture.get_config().learners.len(), 1);
    crate::operations::set_mode(&mut fixture, former_member, tervol_controller::api::ServerMode::Draining).unwrap();
    fixture.run_for(TIMEOUT);
    assert_eq!(fixture.get_config().learners, []);
}

#[test]
fn decide_dispute_only_if_all_data_of_majority_was_witnessed() {
    let (changes, all_data) = (Some(ProofTag::ChangesWitnessed), Some(ProofTag::AllDataWitnessed));
    let cases =
        [([changes, changes], true), ([None, changes], false), ([changes, None], false), ([None, all_data], true)];
    for (tags, is_decided) in cases {
        let (mut fixture, members @ [primary, backup, outvoted]) = Fixture::with_volume(3);
        for (witness, tag) in [(outvoted, tags[0]), (outvoted, tags[1]), (backup, changes)] {
            fixture.propose_members(&[primary, witness]);
            let mut proposal = fixture.build_proposal(&members);
            proposal.proof = proposal.proof.map(|proof| tag.map_or(proof, |tag| proof.with_tag(tag)));
            fixture.send(primary, ControlRequest::ProposeMembers(proposal));
        }
        let config = fixture.get_config();
        let disputes = vec![Dispute {
            regions: 0..1,
            majority_ids: vec![fixture.get_replica(primary), fixture.get_replica(backup)],
            minority_ids: vec![fixture.get_replica(outvoted)],
            is_decided: false,
        }];
        fixture.send(
            primary,
            ControlRequest::SetDisputes { volume_id: config.volume_id, revision: config.revision, disputes },
        );
        assert_eq!(fixture.get_config().disputes[0].is_decided, is_decided, "tags={tags:?}");
    }
}

/// The first of `members` is the primary.
fn store_undecided_dispute(fixture: &mut Fixture, members: [ServerId; 3]) {
    let config = fixture.get_config();
    let minority_ids = members.map(|server_id| fixture.get_replica(server_id)).to_vec();
    let disputes = vec![Dispute { minority_ids, ..Dispute::new_uncompared(0..1) }];
    fixture.send(
        members[0],
        ControlRequest::SetDisputes { volume_id: config.volume_id, revision: config.revision, disputes },
    );
}

#[test]
fn fail_verification_of_equal_members_that_former_member_disputes() {
    let (mut fixture, members @ [primary, backup, former_member]) = Fixture::with_volume(3);
    store_undecided_dispute(&mut fixture, members);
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
fn name_undecided_dispute_in_refusal_of_clone() {
    let (mut fixture, members) = Fixture::with_volume(3);
    crate::retention::change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    store_undecided_dispute(&mut fixture, members);
    let request = CloneRequest { name: "clone".into(), snapshot: "base".into(), idempotency_token: None };
    let result = fixture.execute(AdminRequest::CloneVolume { source_name: "db".into(), request });
    assert!(
        matches!(&result, Err(ApiError::PlacementImpossible { reason, .. }) if reason.contains("differ")),
        "{result:?}"
    );
}
