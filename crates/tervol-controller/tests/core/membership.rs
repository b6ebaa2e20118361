use tervol_api::{EventKind, Health};
use tervol_protocol::*;

use crate::fixture::*;

#[test]
fn readmit_evicted_member_and_record_its_proof() {
    let (mut fixture, [primary, backup, evicted]) = Fixture::with_volume(4);
    let replica_id = fixture.get_replica(evicted);
    fixture.propose_members(&[primary, backup]);
    let (server_id, session) = fixture.find_session().unwrap();
    assert_eq!((server_id, fixture.get_replica(evicted)), (evicted, replica_id));
    assert_eq!(fixture.get_status().health, Health::Degraded);

    let promotion = ControlRequest::ProposeMembers(fixture.build_proposal(&[primary, backup, evicted]));
    fixture.send(primary, promotion.clone());
    fixture.send(primary, promotion);
    assert_eq!(fixture.get_status().health, Health::Healthy);
    let event = fixture.core.get_state().get_events().back().unwrap();
    let proof = event.proof.as_ref().unwrap();
    assert_eq!((event.kind, proof.base_lsn, proof.target_lsn), (EventKind::Promotion, Lsn(10), Lsn(20)));
    assert_eq!((&proof.session_id, &proof.digest), (&format!("{:x}", session.id.0), &"ab".repeat(32)));
}

#[test]
fn refuse_promotion_of_session_from_before_failover_or_restart() {
    for is_failover in [true, false] {
        let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(3);
        fixture.propose_members(&[primary, backup]);
        let stale = fixture.build_proposal(&[primary, backup, learner]);
        if is_failover {
            fixture.suspect_primary(GATEWAY);
        } else {
            fixture.restart_server(learner, |_| {});
        }
        let config = fixture.get_config();
        assert!(fixture.find_session().unwrap().1 > stale.proof.unwrap().session);

        for _ in 0..2 {
            fixture.send(primary, ControlRequest::ProposeMembers(stale.clone()));
        }
        assert_eq!((fixture.get_config(), fixture.count_events(EventKind::ProposalRefused)), (config.clone(), 1));

        let proposal = MembershipProposal { epoch: config.epoch, config_version: config.config_version, ..stale };
        fixture.send(fixture.find_primary().unwrap(), ControlRequest::ProposeMembers(proposal));
        assert_eq!(
            (fixture.get_config().members, fixture.count_events(EventKind::ProposalRefused)),
            (config.members, 2)
        );
    }
}

#[test]
fn increment_config_version_when_current_proposal_is_refused() {
    let corruptions: [fn(&mut MembershipProposal); 4] = [
        |proposal| proposal.proof = None,
        |proposal| proposal.members.push(proposal.members[1]),
        |proposal| proposal.members.push(ReplicaId(9999)),
        // C9: the primary must stay in the set.
        |proposal| proposal.members = proposal.members[1..].to_vec(),
    ];
    for corrupt in corruptions {
        let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(3);
        fixture.propose_members(&[primary, backup]);
        let mut proposal = fixture.build_proposal(&[primary, backup, learner]);
        corrupt(&mut proposal);
        fixture.send(primary, ControlRequest::ProposeMembers(proposal.clone()));
        let config = fixture.get_config();
        assert_eq!((config.members.len(), config.config_version.0), (2, proposal.config_version.0 + 1));
    }
}

#[test]
fn ignore_proposal_from_backup() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    let config = fixture.get_config();
    fixture.send(backup, ControlRequest::ProposeMembers(fixture.build_proposal(&[primary, backup])));
    assert_eq!(fixture.get_config(), config);
}

#[test]
fn rebuild_wiped_server_under_new_replica_id() {
    let (mut fixture, [primary, backup, wiped]) = Fixture::with_volume(3);
    let old_replica_id = fixture.get_replica(wiped);
    fixture.restart_server(wiped, |registration| registration.disk_id = DiskId(2));
    assert_eq!(fixture.find_session(), None);
    fixture.propose_members(&[primary, backup]);
    assert_eq!(fixture.find_session().unwrap().0, wiped);
    assert!(fixture.get_replica(wiped) > old_replica_id);
}

#[test]
fn recopy_mismatched_regions_and_replace_learner_on_third_mismatch() {
    let (mut fixture, [primary, backup, learner]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    let replica_id = fixture.get_replica(learner);
    for region in 1..=3 {
        assert_eq!(fixture.get_replica(learner), replica_id);
        fixture.end_session(SessionEndReason::DigestMismatch { regions: region..region + 1 });
        assert_eq!(fixture.get_config().learners[0].recopy_regions, (region < 3).then_some(region..region + 1));
        fixture.run_for(TIMEOUT);
    }
    assert!(fixture.get_replica(learner) > replica_id);
}

#[test]
fn send_member_changes_to_snapshot_readers() {
    let (mut fixture, members) = Fixture::with_volume(3);
    let gateway_id = GatewayId(2);
    fixture.commit(tervol_controller::Command::AddReader { volume_id: fixture.get_config().volume_id, gateway_id });
    for member_count in [2, 3] {
        fixture.sent.clear();
        fixture.propose_members(&members[..member_count]);
        let mut commands = fixture.sent.iter().filter(|(destination, _)| *destination == NodeId::Gateway(gateway_id));
        assert!(commands.any(
            |(_, command)| matches!(command, ControlCommand::Volume(config) if config.members.len() == member_count)
        ));
    }
}
