//! Quorums, and the rule by which the primary changes the in-sync set.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ClusterVersion, ConfigVersion, ControlRequest, Eviction, EvictionCause, Lsn, MembershipProposal, Proof,
    REPLICA_COUNT, ReplicaId, ServerId, Timestamp, VolumeConfig,
};

use super::Peer;
use super::former_backups::FormerBackups;
use super::pin::Pin;
use crate::link::{FollowerLink, LinkState};
use crate::local_state::LocalState;
use crate::{Context, Job, JobTag, ServerState};

struct Change {
    members: Vec<ReplicaId>,
    proof: Option<Proof>,
    evictions: Vec<Eviction>,
    config_version: ConfigVersion,
    /// Two of `members` must hold the log through this LSN before the change is proposed.
    required_lsn: Lsn,
    start_time: Timestamp,
    /// From here on the controller may accept the change at any time, so only a newer config ends it.
    is_proposed: bool,
}

pub(super) struct Membership {
    election_time: Timestamp,
    members: Vec<ReplicaId>,
    change: Option<Change>,
    was_sole_voter: bool,
    pub former_backups: FormerBackups,
    pub pin: Pin,
    /// The former primary, while it is known to hold every committed record although it has none of this epoch.
    pub current_former_primary: Option<ServerId>,
    /// If false, an absent backup is evicted.
    pub is_absence_allowed: bool,
    pub is_retirement_allowed: bool,
    pub is_promotion_allowed: bool,
    pub requires_former_member: bool,
}

/// Returns the greatest value that two of `members` have reached, or the value of a sole member.
fn compute_set_quorum(members: &[ReplicaId], get_value: impl Fn(ReplicaId) -> u64) -> u64 {
    let (highest, second_highest) = members
        .iter()
        .map(|&id| get_value(id))
        .fold((0, 0), |(first, second), value| (value.max(first), value.min(first).max(second)));
    if members.len() == 1 { highest } else { second_highest }
}

/// Returns `own_value` for the primary, and 0 for a replica that has no vote, is absent or replays.
fn get_vote<'a>(
    local: &LocalState,
    mut peers: impl Iterator<Item = &'a Peer>,
    id: ReplicaId,
    own_value: u64,
    get_value: &impl Fn(&FollowerLink) -> u64,
) -> u64 {
    match peers.find(|peer| peer.link.endpoint.replica_id == id) {
        _ if id == local.replica_id => own_value,
        Some(peer) if peer.has_vote && !peer.link.is_kept() => get_value(&peer.link),
        _ => 0,
    }
}

/// Ignores the backups that may be evicted for their lag anyway, and those for which the pinned one has a backlog.
pub(super) fn has_backup_behind(peers: &[Peer], lsn: Lsn) -> bool {
    let links = peers.iter().filter(|peer| peer.rebuild.is_none()).map(|peer| &peer.link);
    links
        .filter(|link| link.state != LinkState::Detached && !link.is_bypassed && !link.is_kept())
        .any(|link| link.acknowledged_lsn < lsn)
}

/// The controller deletes a retired member, whose copy may be the only intact one of a block that another member has not read.
fn are_members_verified(local: &LocalState, server: &ServerState, peers: &[Peer], members: &[ReplicaId]) -> bool {
    let is_verified = |id: &ReplicaId| {
        get_vote(local, peers.iter(), *id, local.is_verified.into(), &|link| link.is_verified.into()) > 0
    };
    members.iter().all(is_verified)
        || server.is_cluster_version_known && server.cluster_version < ClusterVersion::V8
        || mutation::is_enabled(Mutation::RetireWithoutVerification)
}

fn list_evictions(server: &ServerState, peers: &[Peer], members: &[ReplicaId]) -> Vec<Eviction> {
    let find_eviction = |peer: &Peer| {
        let cause = peer.find_failure(server)?;
        let can_rejoin =
            cause == EvictionCause::Silent && peer.link.state != LinkState::Detached && server.limits.rejoin_bytes > 0;
        Some(Eviction { replica_id: peer.link.endpoint.replica_id, cause, can_rejoin })
    };
    let is_evicted = |peer: &&Peer| peer.rebuild.is_none() && !members.contains(&peer.link.endpoint.replica_id);
    peers.iter().filter(is_evicted).filter_map(find_eviction).collect()
}

impl Membership {
    pub fn new(election_time: Timestamp) -> Self {
        Self {
            election_time,
            members: Vec::new(),
            change: None,
            was_sole_voter: false,
            former_backups: FormerBackups::default(),
            pin: Pin::default(),
            current_former_primary: None,
            is_absence_allowed: false,
            is_retirement_allowed: false,
            is_promotion_allowed: false,
            requires_former_member: false,
        }
    }

    pub fn apply_config(&mut self, config: &VolumeConfig) {
        self.members = config.members.iter().map(|member| member.location.replica_id).collect();
        self.change.take_if(|change| config.config_version > change.config_version);
    }

    /// Returns whether the controller may yet make `replica_id` a member.
    pub fn is_joining(&self, replica_id: ReplicaId) -> bool {
        self.change.as_ref().and_then(|change| change.proof).is_some_and(|proof| proof.replica_id == replica_id)
    }

    /// Returns whether a quorum has two members, as guest I/O requires.
    pub fn is_redundant(&self) -> bool {
        self.members.len() > 1 && self.change.as_ref().is_none_or(|change| change.members.len() > 1)
    }

    /// Returns the greatest value that a quorum of the current set, and of the next one if any, have reached. During a pin,
    /// both this replica and the pinned backup must have reached it.
    pub fn compute_quorum(
        &self,
        local: &LocalState,
        peers: &[Peer],
        own_value: u64,
        get_value: impl Fn(&FollowerLink) -> u64,
    ) -> u64 {
        self.compute_pinned_quorum(local, peers, own_value, get_value, Mutation::CommitWithoutPinnedBackup)
    }

    pub fn compute_confirmed_probe(&self, local: &LocalState, peers: &[Peer]) -> u64 {
        let get_sequence = |link: &FollowerLink| link.confirmed_probe_sequence;
        self.compute_pinned_quorum(local, peers, u64::MAX, get_sequence, Mutation::ProbeWithoutPinnedBackup)
    }

    /// `pin_mutation` removes the pin.
    fn compute_pinned_quorum(
        &self,
        local: &LocalState,
        peers: &[Peer],
        own_value: u64,
        get_value: impl Fn(&FollowerLink) -> u64,
        pin_mutation: Mutation,
    ) -> u64 {
        let get_value = |id| get_vote(local, peers.iter().chain(&self.former_backups.peers), id, own_value, &get_value);
        let pinned_id = self.pin.get_replica_id().filter(|_| !mutation::is_enabled(pin_mutation));
        let current = compute_set_quorum(&self.members, get_value)
            .min(pinned_id.map_or(u64::MAX, |id| get_value(id).min(own_value)));
        match &self.change {
            Some(change) if !mutation::is_enabled(Mutation::SkipJointMembership) => {
                current.min(compute_set_quorum(&change.members, get_value))
            }
            _ => current,
        }
    }

    pub fn propose_due_change(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        peers: &[Peer],
        epoch_start_lsn: Lsn,
        is_heartbeat: bool,
    ) {
        // The WAL may now hold the only copy of saved writes, and damage to one batch would lose all later ones.
        let is_sole_voter = local.config.members.iter().filter(|member| member.has_vote).count() == 1;
        if !std::mem::replace(&mut self.was_sole_voter, is_sole_voter) && is_sole_voter {
            context.io.start_job(JobTag::RepairCheckpoint, Job::Checkpoint);
        }
        // The leader's answer then precedes the failure timeout, so it delays no eviction.
        if is_heartbeat && peers.iter().any(|peer| context.server.is_peer_late(peer.link.endpoint.server_id)) {
            context.server.probe_controller(context.io);
        }
        let server = &*context.server;
        self.change.take_if(|change| {
            !change.is_proposed && server.now - change.start_time > server.timeouts.membership_change
        });
        let required_lsn = local.log.get_commit_lsn().max(epoch_start_lsn);
        self.current_former_primary.take_if(|_| local.log.get_commit_lsn() >= epoch_start_lsn);
        let plan = self.change.is_none().then(|| self.plan_change(local, server, peers, required_lsn)).flatten();
        // Only a controller can end a proposed eviction, and until then the evicted member counts in no quorum.
        let plan = plan.filter(|(_, proof)| proof.is_some() || context.server.probe_controller(context.io));
        let server = &*context.server;
        if let Some((members, proof)) = plan {
            self.change = Some(Change {
                evictions: if proof.is_none() { list_evictions(server, peers, &members) } else { Vec::new() },
                members,
                proof,
                config_version: local.config.config_version,
                required_lsn,
                start_time: server.now,
                is_proposed: false,
            });
        }
        let Some(change) = &mut self.change else { return };
        if !change.is_proposed {
            let own_lsn = local.log.get_acknowledged_lsn().0;
            let iter_peers = || peers.iter().chain(&self.former_backups.peers);
            // An absent member counts in no commit, but holds what it has acknowledged.
            let current_server_id = self.current_former_primary.filter(|_| change.proof.is_none());
            let get_lsn = |id| match iter_peers().find(|peer| peer.link.endpoint.replica_id == id) {
                _ if id == local.replica_id => own_lsn,
                Some(peer) if peer.has_vote && Some(peer.link.endpoint.server_id) == current_server_id => own_lsn,
                Some(peer) if peer.has_vote => peer.link.acknowledged_lsn.0,
                _ => 0,
            };
            // Nothing forces a healthy member out, so it waits until all the others hold what it holds.
            let is_retirement = peers.iter().any(|peer| {
                peer.is_healthy_backup(server)
                    && Some(peer.link.endpoint.replica_id) == local.config.retiring_member
                    && !change.members.contains(&peer.link.endpoint.replica_id)
            });
            if compute_set_quorum(&change.members, get_lsn) < change.required_lsn.0
                || (is_retirement && change.members.iter().any(|id| get_lsn(*id) < change.required_lsn.0))
                || change.proof.is_some_and(|proof| proof.is_rejoin() && get_lsn(proof.replica_id) < proof.target_lsn.0)
                    && !mutation::is_enabled(Mutation::RejoinWithoutLog)
            {
                return;
            }
            let is_proven =
                |id: &ReplicaId| self.members.contains(id) || change.proof.is_some_and(|proof| proof.replica_id == *id);
            assert!(
                change.members.contains(&local.replica_id) && change.members.iter().all(is_proven),
                "members={:?} lack the primary, or add a replica without a proof",
                change.members
            );
            change.is_proposed = true;
            let counters = &mut context.server.counters;
            counters.promotions_proposed += u64::from(change.proof.is_some());
            counters.evictions_proposed += u64::from(change.proof.is_none());
            change.evictions.iter().for_each(|eviction| counters.eviction_causes[eviction.cause] += 1);
            counters.single_member_sets_proposed += u64::from(change.members.len() == 1);
        } else if !is_heartbeat {
            return;
        }
        context.send_to_controller(ControlRequest::ProposeMembers(MembershipProposal {
            volume_id: local.header.volume_id,
            epoch: local.header.sealed_epoch,
            config_version: change.config_version,
            members: change.members.clone(),
            proof: change.proof,
            evictions: change.evictions.clone(),
        }));
    }

    /// Returns the proof of a learner whose promotion waits for no follower and for no comparison.
    pub fn find_due_proof(&self, config: &VolumeConfig, peers: &[Peer]) -> Option<Proof> {
        let was_member = |id| config.find_learner(id).is_some_and(|learner| learner.was_member);
        let is_allowed = |id| self.is_promotion_allowed && (!self.requires_former_member || was_member(id));
        peers.iter().filter(|peer| is_allowed(peer.link.endpoint.replica_id)).find_map(
            |Peer { link, rebuild, .. }| {
                let lsn = rebuild.as_ref()?.get_promotion_lsn()?;
                rebuild.as_ref()?.get_proof().filter(|_| link.acknowledged_lsn >= lsn && !has_backup_behind(peers, lsn))
            },
        )
    }

    /// Returns whether no change may be planned, because an absent backup stays a member or because a replay has yet to end.
    /// Until then, no set with the replaying backup could be proposed, and a planned one would keep a returning backup from committing.
    fn is_waiting_for_kept_backup(&self, peers: &[Peer], server: &ServerState) -> bool {
        let iter_backups = || peers.iter().filter(|peer| peer.rebuild.is_none());
        let is_replaying = |peer: &Peer| peer.link.is_kept() && peer.find_failure(server).is_none();
        let can_stay = |peer: &Peer| {
            self.is_absence_allowed
                && peer.link.is_absent()
                && Some(peer.link.endpoint.replica_id) != self.pin.get_replica_id()
        };
        iter_backups().any(is_replaying)
            || iter_backups().any(can_stay) && iter_backups().any(|peer| peer.is_healthy_backup(server))
    }

    fn plan_change(
        &self,
        local: &LocalState,
        server: &ServerState,
        peers: &[Peer],
        required_lsn: Lsn,
    ) -> Option<(Vec<ReplicaId>, Option<Proof>)> {
        let iter_backups = || peers.iter().filter(|peer| peer.rebuild.is_none());
        let has_failed = |peer: &&Peer| peer.find_failure(server).is_some();
        if self.is_waiting_for_kept_backup(peers, server) {
            return None;
        }
        // Evicting the chosen member of a pair, at once or after a promotion, would cancel the operator's confirmed choice.
        let is_chosen = |peer: &Peer| peer.has_vote && local.config.is_replica_chosen(peer.link.endpoint.replica_id);
        let is_rejected_in_pair = self.members.len() == 2 && local.config.is_replica_rejected(local.replica_id);
        if is_rejected_in_pair && iter_backups().any(is_chosen) {
            return None;
        }
        let rebuild_proof = self.find_due_proof(&local.config, peers);
        // A rejoin needs no commit, so it does not wait for the eviction of a failed backup.
        if self.members.len() < local.config.get_max_member_count()
            && let Some(proof) = rebuild_proof
                .filter(|_| iter_backups().all(|peer| !has_failed(&peer)))
                .or_else(|| self.former_backups.find_proof(local, server, required_lsn.max(self.pin.get_last_lsn())))
        {
            return Some(([&self.members[..], &[proof.replica_id]].concat(), Some(proof)));
        }
        if iter_backups().find(has_failed).is_none() {
            // Rejected members leave one at a time, so that guest I/O continues.
            if local.config.is_replica_chosen(local.replica_id) {
                let rejected_id = self.members.iter().find(|id| local.config.is_replica_rejected(**id))?;
                let members = self.members.iter().filter(|id| *id != rejected_id).copied().collect();
                return (self.members.len() >= REPLICA_COUNT).then_some((members, None));
            }
            // A retiring primary stays until the controller has handed its role over.
            let retiring_id =
                local.config.retiring_member.filter(|id| *id != local.replica_id && self.is_retirement_allowed)?;
            let members: Vec<_> = self.members.iter().copied().filter(|id| *id != retiring_id).collect();
            return (members.len() >= REPLICA_COUNT && are_members_verified(local, server, peers, &members))
                .then_some((members, None));
        }
        let mut members: Vec<_> =
            iter_backups().filter(|peer| !has_failed(peer)).map(|peer| peer.link.endpoint.replica_id).collect();
        let awaits_rebuild =
            |peer: &Peer| !peer.has_vote || peer.link.state == LinkState::Detached && peer.link.is_answering(server);
        // A silent backup with every committed record stays, and the eviction of the other one lets its rebuild start.
        let has_whole_log = |peer: &&Peer| {
            !awaits_rebuild(peer)
                && peer.link.state != LinkState::Detached
                && (peer.link.acknowledged_lsn >= required_lsn
                    || Some(peer.link.endpoint.server_id) == self.current_former_primary)
        };
        if members.is_empty()
            && iter_backups().any(awaits_rebuild)
            && let Some(peer) = iter_backups().find(has_whole_log)
        {
            members.push(peer.link.endpoint.replica_id);
        }
        // Losing a sole member needs forced recovery, and a last backup that returns as a member serves at once. So the set
        // shrinks that far only when it blocks a rebuild.
        let requires_commit =
            |peer: &Peer| peer.rebuild.as_ref().is_some_and(|rebuild| rebuild.is_commit_required(server, &peer.link));
        let is_rebuild_blocked = peers.iter().any(requires_commit) || iter_backups().any(awaits_rebuild);
        // A backup that can still rejoin may have the only intact copy of what this replica cannot read.
        let is_damaged = server.now < local.damage_deadline;
        // Its silence may also predate the election, for which it has just restarted.
        let is_newly_elected = server.now - self.election_time < server.timeouts.failure;
        let is_voter_needed = (is_damaged || is_newly_elected) && !iter_backups().all(awaits_rebuild);
        members.push(local.replica_id);
        (members.len() > 1 || is_rebuild_blocked && !is_voter_needed).then_some((members, None))
    }
}
