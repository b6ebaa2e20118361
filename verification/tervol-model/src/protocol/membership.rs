//! The membership rule: eviction, shrinking to one member, promotion and moves.
//!
//! Entering joint membership and proposing are one step. Before the proposal, joint membership only delays commits.

use super::{Action, ProtocolModel};
use crate::log::Epoch;
use crate::property::{Event, Promise};
use crate::replica_set::{REPLICA_IDS, ReplicaId, ReplicaSet};
use crate::rule::Rule;
use crate::state::{Primary, Proposal, Session, State};

impl ProtocolModel {
    pub fn list_membership_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (epoch, primary) in state.iter_primaries() {
            actions.extend(
                primary
                    .undelivered_configs
                    .iter()
                    .map(|config| Action::DeliverConfig { epoch, version: config.version }),
            );
            if primary.proposed_members.is_none() && state.counters.proposal_count < self.bounds.proposal_count {
                self.list_proposals(state, epoch, primary, actions);
            }
        }
        for epoch in state.iter_epochs() {
            let Some(proposal) = state.get_epoch(epoch).proposal else { continue };
            let is_proof_current = proposal
                .proof
                .is_none_or(|(learner_id, session_id)| state.controller.config.session_ids[learner_id] == session_id);
            if is_proof_current || !self.has_rule(Rule::ControllerSessionCheck) {
                actions.push(Action::AcceptProposal { epoch });
            }
            actions.push(Action::RefuseProposal { epoch });
        }
    }

    /// Lists every set that the rule allows, whichever of them the servers' policy would choose.
    fn list_proposals(&self, state: &State, epoch: Epoch, primary: &Primary, actions: &mut Vec<Action>) {
        let old_members = primary.config.members;
        let is_proven = |id| self.get_accepted_reply(primary, id).is_some_and(|reply| reply.is_rebuild_completed);
        let candidates = ReplicaSet::ALL.filter_replicas(|id| old_members.has_replica(id) || is_proven(id));
        let required_lsn = primary.commit_lsn.max(state.get_epoch(epoch).start_lsn);
        // Without a commit in this epoch, the former primary holds every committed record.
        let former_primary = primary.current_former_primary.filter(|id| {
            primary.config.voters.has_replica(*id)
                && primary.commit_lsn < required_lsn
                && state.replicas[primary.replica_id].durable_lsn >= required_lsn
        });
        for members in candidates.iter_nonempty_subsets().filter(|&members| members != old_members) {
            let is_caught_up = self.has_durable_quorum(state, primary, members, required_lsn);
            let has_former_primary = former_primary.is_some_and(|id| members.has_replica(id));
            self.record_event_if(Event::ProposalWithFormerPrimary, has_former_primary && !is_caught_up);
            if members.filter_replicas(|id| !old_members.has_replica(id)).count_replicas() <= 1
                && (members.has_replica(primary.replica_id) || !self.has_rule(Rule::PrimaryInProposedSet))
                && (is_caught_up || has_former_primary || !self.has_rule(Rule::CatchUpBeforeProposal))
            {
                actions.push(Action::ProposeMembers { epoch, members });
            }
        }
    }

    pub fn propose_members(&self, state: &mut State, epoch: Epoch, members: ReplicaSet) {
        state.counters.proposal_count += 1;
        let primary = state.get_primary_mut(epoch);
        primary.proposed_members = Some(members);
        let learner_id = members.iter_replicas().find(|&id| !primary.config.members.has_replica(id));
        let proof = learner_id.and_then(|id| Some((id, primary.session_ids[id]?)));
        state.get_epoch_mut(epoch).proposal = Some(Proposal { version: primary.config.version, members, proof });
    }

    /// Discards the proposals that the controller would ignore. Epochs and versions only increase.
    pub fn discard_stale_proposals(&self, state: &mut State) {
        let current_epoch = state.controller.epoch;
        let current_version = state.controller.config.version;
        for epoch in state.iter_epochs() {
            let stale_proposal = state.get_epoch_mut(epoch).proposal.take_if(|proposal| {
                (epoch != current_epoch && self.has_rule(Rule::ProposalEpochCheck))
                    || (proposal.version != current_version && self.has_rule(Rule::ProposalVersionCheck))
            });
            let is_promotion = stale_proposal.is_some_and(|proposal| proposal.proof.is_some());
            self.record_event_if(Event::FailoverDuringPromotion, is_promotion && epoch != current_epoch);
        }
    }

    pub fn accept_proposal(&self, state: &mut State, epoch: Epoch) {
        let proposal = state.get_epoch_mut(epoch).proposal.take().expect("AcceptProposal is listed for a proposal");
        if let Some((learner_id, session_id)) = proposal.proof {
            self.check_promotion(state, learner_id, Session { epoch, id: session_id });
        }
        let config = &mut state.controller.config;
        let old_config = *config;
        config.members = proposal.members;
        config.voters = proposal
            .members
            .filter_replicas(|id| old_config.voters.has_replica(id) || !old_config.members.has_replica(id));
        for replica_id in proposal.members.iter_replicas() {
            config.session_ids[replica_id] = 0;
        }
        state.publish_config();
    }

    fn check_promotion(&self, state: &mut State, learner_id: ReplicaId, session: Session) {
        let learner = state.replicas[learner_id];
        let primary_log = state.get_epoch(session.epoch).log;
        let config = state.controller.config;
        let is_session_current = config.session_ids[learner_id] == session.id && learner.session == session;
        state.history.record_violation_if(Promise::P4, !is_session_current);
        state.history.record_violation_if(Promise::P3, !learner.is_complete || !primary_log.has_prefix(&learner.log));
        self.record_event_if(Event::PromotionFromSingleMember, config.members.count_replicas() == 1);
        self.record_event_if(Event::PromotionInLaterSession, session.id > 1);
        self.record_event_if(Event::FormerMemberPromoted, (learner_id as usize) < self.bounds.initial_member_count);
    }

    /// The controller may refuse any proposal.
    pub fn refuse_proposal(&self, state: &mut State, epoch: Epoch) {
        state.get_epoch_mut(epoch).proposal = None;
        state.publish_config();
    }

    pub fn deliver_config(&self, state: &mut State, epoch: Epoch, version: u8) {
        let primary = state.get_primary_mut(epoch);
        let config = primary.undelivered_configs.iter().find(|config| config.version == version);
        let config = *config.expect("DeliverConfig is listed for an undelivered version");
        primary.undelivered_configs.retain(|config| config.version > version);
        // The session of a learner is kept even if the config ended it, which leaves that check to the controller.
        for replica_id in REPLICA_IDS {
            if primary.config.members.has_replica(replica_id) && !config.members.has_replica(replica_id) {
                primary.session_ids[replica_id] = None;
            }
        }
        primary.config = config;
        primary.proposed_members = None;
        self.acknowledge_writes(state, epoch);
    }
}
