use tervol_protocol::{ControlRequest, Dispute, ProofTag, SessionEndReason};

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
