//! Changes of the in-sync set, of the learners and of their sessions.

use std::collections::BTreeSet;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ClusterVersion, END_REGION, Epoch, Learner, Member, MembershipProposal, REPLICA_COUNT, ReplicaId, Revision,
    ServerId, Session, SessionEndReason, SessionId, VolumeId,
};

use super::{MoveCause, ReplicaRecord, Transaction, VolumeRecord};
use tervol_api::{EventKind, ProofRecord};

/// A learner with this many digest mismatches is removed, so that a new replica starts from nothing. Those of a former
/// member count only in regions that it has copied in full.
const MAX_MISMATCH_COUNT: u32 = 3;
/// Each session finds only the first damage of a learner, so the next one copies this many times more regions.
const RECOPY_GROWTH_FACTOR: u64 = 16;

/// Whether `proposal` is a retransmission of the latest one that was accepted or refused.
pub(crate) fn is_proposal_resolved(record: &VolumeRecord, proposal: &MembershipProposal) -> bool {
    record.last_proposal == Some((proposal.epoch, proposal.config_version))
        && proposal.config_version != record.config.config_version
}

impl VolumeRecord {
    pub(crate) fn is_session_current(&self, replica_id: ReplicaId, session: Session) -> bool {
        session.epoch == self.config.epoch
            && self.config.find_learner(replica_id).is_some_and(|learner| learner.session_id == Some(session.id))
    }
}

fn validate_proposal(record: &VolumeRecord, sender: ServerId, proposal: &MembershipProposal) -> Result<(), String> {
    let config = &record.config;
    let is_fenced = proposal.proof.is_none() || !mutation::is_enabled(Mutation::SkipControllerSessionCheck);
    if is_fenced && (proposal.epoch, proposal.config_version) != (config.epoch, config.config_version) {
        return Err(format!(
            "epoch={} config_version={} is stale: expected epoch={} config_version={}",
            proposal.epoch, proposal.config_version, config.epoch, config.config_version
        ));
    }
    if is_fenced && record.find_primary_server() != Some(sender) {
        return Err("the sender is not the primary".into());
    }
    if !proposal.members.iter().any(|replica_id| record.is_primary(*replica_id)) {
        return Err("the primary is not among the proposed members".into());
    }
    if proposal.members.iter().collect::<BTreeSet<_>>().len() != proposal.members.len() {
        return Err("a member is listed twice".into());
    }
    if proposal.members.len() > config.get_max_member_count() {
        return Err(format!("member_count={} exceeds {}", proposal.members.len(), config.get_max_member_count()));
    }
    for &replica_id in proposal.members.iter().filter(|id| config.find_member(**id).is_none()) {
        if config.find_learner(replica_id).is_none() {
            return Err(format!("replica_id={replica_id} is not a learner"));
        }
        let Some(proof) = proposal.proof.filter(|proof| proof.replica_id == replica_id) else {
            return Err(format!("replica_id={replica_id} has no proof"));
        };
        let is_rejoin = proof.is_rejoin() && config.find_learner(replica_id).is_some_and(|learner| learner.can_rejoin);
        if is_fenced && !is_rejoin && !record.is_session_current(replica_id, proof.session) {
            return Err(format!("session_id={:x} of replica_id={replica_id} is stale", proof.session.id.0));
        }
    }
    Ok(())
}

impl Transaction<'_> {
    pub(super) fn resolve_proposal(&mut self, sender: ServerId, proposal: &MembershipProposal) -> Option<()> {
        let mut record = self.copy_volume(proposal.volume_id)?;
        if is_proposal_resolved(&record, proposal)
            || self.state.find_volume_lock(proposal.volume_id).is_some()
            || !self.state.servers.contains_key(&sender)
        {
            return None;
        }
        let proposal_key = Some((proposal.epoch, proposal.config_version));
        match validate_proposal(&record, sender, proposal) {
            Ok(()) => {
                self.evict_members(&mut record, proposal);
                self.promote_learner(&mut record, proposal);
            }
            Err(reason) => {
                self.log_event(EventKind::ProposalRefused, Some(&record.config.name), Some(sender), reason);
                // The proposer waits for a higher config_version. If one exists, the config must not change,
                // or a stale sender could abort the current primary's proposals.
                if proposal.config_version != record.config.config_version {
                    self.state.volumes.get_mut(&proposal.volume_id)?.last_proposal = proposal_key;
                    return None;
                }
            }
        }
        record.last_proposal = proposal_key;
        record.increment_config_version();
        self.publish_volume(record)
    }

    fn evict_members(&mut self, record: &mut VolumeRecord, proposal: &MembershipProposal) {
        let is_evicted = |member: &mut Member| !proposal.members.contains(&member.location.replica_id);
        let evicted_members: Vec<_> = record.config.members.extract_if(.., is_evicted).collect();
        // An eviction ends a move. If it is not that of the retiring member, the move's learner repairs the set.
        let is_move_ended = !evicted_members.is_empty() && proposal.members.len() <= REPLICA_COUNT;
        let retiring_member = record.config.retiring_member.take_if(|_| is_move_ended);
        for Member { location, has_vote } in evicted_members {
            let detail = format!("epoch={} replica_id={}", proposal.epoch, location.replica_id);
            let eviction = proposal.evictions.iter().find(|eviction| eviction.replica_id == location.replica_id);
            // The primary waits for the verification of the others only before it retires a healthy member.
            let is_retired = retiring_member == Some(location.replica_id)
                && proposal.members.len() == REPLICA_COUNT
                && (eviction.is_none() || self.state.cluster_version < ClusterVersion::V8);
            if is_retired && !record.is_kept_for_operator(location.replica_id) {
                self.log_event(EventKind::Retirement, Some(&record.config.name), Some(location.server_id), detail);
                continue;
            }
            let detail = match eviction {
                Some(eviction) => format!("{detail}: {}", eviction.cause),
                None if record.config.is_replica_rejected(location.replica_id) => {
                    format!("{detail}: the operator has kept another replica")
                }
                None => detail,
            };
            self.log_volume_event(EventKind::Eviction, record, Some(location.server_id), detail);
            if !record.replicas[&location.replica_id].is_disk_replaced {
                let can_rejoin = eviction.is_some_and(|eviction| eviction.can_rejoin);
                record.config.learners.push(Learner {
                    is_disk_current: has_vote,
                    can_rejoin,
                    ..Learner::new(location)
                });
            }
        }
    }

    fn promote_learner(&mut self, record: &mut VolumeRecord, proposal: &MembershipProposal) -> Option<()> {
        let proof = proposal.proof.filter(|proof| proposal.members.contains(&proof.replica_id))?;
        let learners = &mut record.config.learners;
        let index = learners.iter().position(|learner| learner.location.replica_id == proof.replica_id)?;
        record.config.members.push(Member { location: learners.remove(index).location, has_vote: true });
        if proof.is_rejoin() {
            let detail =
                format!("replica_id={} has followed the log through lsn={}", proof.replica_id, proof.target_lsn);
            self.log_replica_event(EventKind::Promotion, record, proof.replica_id, detail);
            return Some(());
        }
        record.config.recovery = None;
        let joined_revision = Some(Revision(self.allocate_id()));
        record.replicas.insert(
            proof.replica_id,
            ReplicaRecord { joined_revision, proof: Some(proof), ..ReplicaRecord::default() },
        );
        record.config.has_failed_proof = false;
        record.extend_resolution(proof.replica_id);
        let proof = ProofRecord::from(proof);
        let event = self.log_replica_event(EventKind::Promotion, record, proof.replica_id, proof.to_string());
        event.proof = Some(proof);
        Some(())
    }

    /// The end of a replay counts only from the current epoch.
    pub(super) fn record_kept_member(
        &mut self,
        volume_id: VolumeId,
        epoch: Epoch,
        replica_id: ReplicaId,
        is_kept: bool,
    ) -> Option<()> {
        let record = self.state.volumes.get_mut(&volume_id).filter(|record| is_kept || record.config.epoch == epoch)?;
        let kept_epoch = &mut record.replicas.get_mut(&replica_id)?.kept_epoch;
        if std::mem::replace(kept_epoch, is_kept.then_some(epoch)).is_some() != is_kept {
            let kind = if is_kept { EventKind::MemberAbsent } else { EventKind::MemberReplayed };
            let record = self.copy_volume(volume_id)?;
            self.log_replica_event(kind, &record, replica_id, format!("epoch={epoch} replica_id={replica_id}"));
        }
        Some(())
    }

    pub(super) fn place_learner(&mut self, mut record: VolumeRecord, server_id: ServerId) -> Option<()> {
        if record.find_replica(server_id).is_some() || !self.state.is_in_pool(server_id, &record.config.pool) {
            return None;
        }
        let location = self.allocate_replica(server_id);
        let replica_id = location.replica_id;
        record.replicas.insert(replica_id, ReplicaRecord::default());
        record.config.learners.push(Learner::new(location));
        record.increment_config_version();
        self.log_replica_event(EventKind::LearnerPlaced, &record, replica_id, format!("replica_id={replica_id}"));
        self.publish_volume(record)
    }

    pub(super) fn start_move(
        &mut self,
        mut record: VolumeRecord,
        replica_id: ReplicaId,
        server_id: ServerId,
        cause: MoveCause,
    ) -> Option<()> {
        let is_resumed = !record.config.learners.is_empty();
        let is_target_valid = match &record.config.learners[..] {
            [] => record.find_replica(server_id).is_none(),
            [learner] => learner.location.server_id == server_id,
            _ => false,
        };
        let is_in_pool = self.state.is_in_pool(server_id, &record.config.pool);
        if !record.has_settled_members() || !record.has_vote(replica_id) || !is_target_valid || !is_in_pool {
            return None;
        }
        record.config.retiring_member = Some(replica_id);
        let detail = format!("replica_id={replica_id} target={}: {cause}", self.state.get_server_name(server_id));
        self.log_replica_event(EventKind::MoveStarted, &record, replica_id, detail);
        if is_resumed {
            record.increment_config_version();
            return self.publish_volume(record);
        }
        self.place_learner(record, server_id)
    }

    pub(super) fn remove_learner(
        &mut self,
        mut record: VolumeRecord,
        replica_id: ReplicaId,
        reason: &str,
    ) -> Option<()> {
        record.config.find_learner(replica_id)?;
        let detail = format!("replica_id={replica_id}: {reason}");
        self.log_replica_event(EventKind::LearnerRemoved, &record, replica_id, detail);
        record.config.learners.retain(|learner| learner.location.replica_id != replica_id);
        if record.config.learners.is_empty() && record.config.members.len() <= REPLICA_COUNT {
            record.config.retiring_member = None;
        }
        record.increment_config_version();
        self.publish_volume(record)
    }

    pub(super) fn start_session(
        &mut self,
        mut record: VolumeRecord,
        replica_id: ReplicaId,
        source: Option<ReplicaId>,
    ) -> Option<()> {
        if record.config.primary.is_none() || record.config.find_learner(replica_id)?.session_id.is_some() {
            return None;
        }
        let session_id = SessionId(self.allocate_id());
        for learner in &mut record.config.learners {
            learner.session_id = (learner.location.replica_id == replica_id).then_some(session_id);
            learner.source = source;
            learner.can_rejoin &= learner.session_id.is_none();
            learner.was_member = record.replicas[&learner.location.replica_id].was_member();
        }
        record.increment_config_version();
        self.log_replica_event(
            EventKind::SessionStarted,
            &record,
            replica_id,
            format!("session_id={:x}", session_id.0),
        );
        self.publish_volume(record)
    }

    pub(super) fn end_session(
        &mut self,
        volume_id: VolumeId,
        replica_id: ReplicaId,
        session: Session,
        reason: &SessionEndReason,
        has_progressed: bool,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id).filter(|record| record.is_session_current(replica_id, session))?;
        let detail = format!("session_id={:x}: {reason:?}", session.id.0);
        self.log_replica_event(EventKind::SessionEnded, &record, replica_id, detail);
        let learner = record.config.learners.iter_mut().find(|learner| learner.location.replica_id == replica_id)?;
        learner.session_id = None;
        match reason {
            SessionEndReason::DigestMismatch { regions } => learner.recopy_regions = Some(regions.clone()),
            SessionEndReason::LearnerDamaged { regions } => {
                let previous = learner.recopy_regions.take().unwrap_or_default();
                let region_count = previous.end.saturating_sub(previous.start).saturating_mul(RECOPY_GROWTH_FACTOR);
                let end_region = regions.start.saturating_add(region_count).min(END_REGION);
                learner.recopy_regions = Some(regions.start..regions.end.max(end_region));
            }
            // The learner has lowered its watermarks; doing so again would discard the progress since.
            _ if has_progressed => learner.recopy_regions = None,
            _ => {}
        }
        if let SessionEndReason::LogUnconfirmed { position } = reason {
            return self.retain_unconfirmed_learner(record, replica_id, *position);
        }
        // A former member is then retained until the volume has three voters.
        let replacement_cause = match reason {
            SessionEndReason::LearnerQuarantined => Some("its index is damaged, so a new replica replaces it"),
            SessionEndReason::GapClosureMissed => Some("it is too old for a catch-up, so a new replica replaces it"),
            _ => None,
        };
        if let Some(cause) = replacement_cause.filter(|_| !record.is_kept_for_operator(replica_id)) {
            return self.remove_learner(record, replica_id, cause);
        }
        // Both histories may hold saved writes, so only a forced recovery can choose one.
        if let SessionEndReason::CommittedRecordLost { position } = reason {
            let server = self.state.get_server_name(record.find_server(replica_id)?);
            let detail = format!(
                "it lacks the committed record at epoch={} lsn={}, which {server} holds",
                position.epoch, position.lsn
            );
            for member in record.config.members.clone() {
                self.remove_vote(&mut record, member.location.replica_id, detail.clone());
            }
        }
        if reason.is_failed_proof() {
            record.config.has_failed_proof = true;
            let replica = record.replicas.get_mut(&replica_id)?;
            let is_counted = !replica.was_member() || matches!(reason, SessionEndReason::DigestMismatch { .. });
            replica.mismatch_count += u32::from(is_counted);
            if is_counted && replica.mismatch_count >= MAX_MISMATCH_COUNT && !record.is_kept_for_operator(replica_id) {
                return self.remove_learner(record, replica_id, &format!("mismatch_count={MAX_MISMATCH_COUNT}"));
            }
        }
        record.increment_config_version();
        self.publish_volume(record)
    }
}
