//! The comparisons of members that a primary starts by itself: of all metadata, and of the held regions.

use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ControlRequest, HeldRange, HeldRegions, Lane, PrimaryMessage, REPLICA_COUNT, ReplicaId, Timestamp, VerifyOutcome,
};

use super::Peer;
use super::comparison::{ComparisonScope, MemberComparison};
use super::comparison_retries::ComparisonRetries;
use crate::local_state::LocalState;
use crate::rebuild::proof::Prover;
use crate::{Context, ServerState};

/// The first comparison of an epoch starts one to three times this long after its election, depending on the volume. The
/// failovers of one server therefore cause no burst, and none during the rebuilds that follow them.
const ELECTION_DELAY: Duration = Duration::from_mins(5);
const MIN_METADATA_INTERVAL: Duration = Duration::from_hours(1);
const MAX_METADATA_INTERVAL: Duration = Duration::from_hours(24);
/// The interval is this multiple of the last comparison's duration, within those bounds.
const INTERVAL_FACTOR: u32 = 1000;

enum Purpose {
    Metadata { start_time: Timestamp },
    Release(HeldRange),
    Retry(ComparisonScope),
}

pub(super) struct DivergenceMonitor {
    running: Option<(Box<MemberComparison>, Purpose)>,
    pub retries: ComparisonRetries,
    next_metadata_time: Timestamp,
    had_failed_proof: bool,
    /// The members whose metadata was compared since a retirement has needed that.
    compared_ids: Vec<ReplicaId>,
    queued_ranges: Vec<HeldRange>,
    /// The held regions when `queued_ranges` was last filled.
    last_queued_regions: HeldRegions,
    next_release_time: Timestamp,
    /// The unreported regions that the backups were last sent.
    announced_regions: HeldRegions,
}

impl DivergenceMonitor {
    pub fn new(local: &LocalState, now: Timestamp) -> Self {
        let jitter =
            Duration::from_millis(local.config.compute_fingerprint() % (2 * ELECTION_DELAY.as_millis() as u64));
        Self {
            running: None,
            retries: ComparisonRetries::default(),
            next_metadata_time: now + ELECTION_DELAY + jitter,
            had_failed_proof: false,
            compared_ids: Vec::new(),
            queued_ranges: Vec::new(),
            last_queued_regions: HeldRegions::default(),
            next_release_time: now,
            announced_regions: HeldRegions::default(),
        }
    }

    pub fn find_prover(&mut self) -> Option<&mut Prover> {
        self.running.as_mut().map(|(comparison, _)| &mut comparison.prover)
    }

    /// The controller deletes a retired member, so it must not be the only one with some content.
    pub fn allows_retirement(&self, local: &LocalState, server: &ServerState) -> bool {
        let is_retry_running = matches!(self.running, Some((_, Purpose::Retry(_))));
        self.are_members_compared(local)
            && !local.has_held_regions()
            && !self.retries.is_waiting_for_repair(server, is_retry_running)
            || mutation::is_enabled(Mutation::RetireWithoutComparison)
    }

    fn are_members_compared(&self, local: &LocalState) -> bool {
        local.config.members.iter().all(|member| self.compared_ids.contains(&member.location.replica_id))
    }

    /// Has the backups store the unreported regions, so that the next primary holds them even if no controller knows them.
    pub fn announce_regions(&mut self, local: &LocalState, context: &mut Context, peers: &[Peer], is_heartbeat: bool) {
        let regions = &local.header.unreported_regions;
        if !regions.is_empty() && (is_heartbeat || *regions != self.announced_regions) {
            self.announced_regions.clone_from(regions);
            for peer in peers.iter().filter(|peer| peer.rebuild.is_none()) {
                peer.link.endpoint.send(context, Lane::Foreground, PrimaryMessage::HoldRegions(regions.clone()));
            }
        }
    }

    /// The epoch must be committed, and no handover may be pending.
    pub fn advance_comparisons(&mut self, local: &mut LocalState, context: &mut Context, peers: &[Peer]) {
        // The learner may have copied from a backup that differs from the primary.
        if !std::mem::replace(&mut self.had_failed_proof, local.config.has_failed_proof) && self.had_failed_proof {
            self.next_metadata_time = context.server.now;
        }
        // Guest reads wait for the comparison of such a range.
        if local.config.held_regions.iter_ranges().any(|range| !range.is_divergence()) {
            let cancelled = self.running.take_if(|(_, purpose)| !matches!(purpose, Purpose::Release(_)));
            if let Some((_, Purpose::Retry(scope))) = cancelled {
                self.retries.insert_scope(context.server.now, scope, true);
            }
        }
        if self.running.is_none() {
            self.running = self
                .choose_comparison(local, context, peers)
                .map(|(scope, purpose)| (Box::new(MemberComparison::new(local, context, scope)), purpose));
        }
        let Some((comparison, purpose)) = &mut self.running else { return };
        let outcome = comparison.advance_comparison(local, context, peers);
        let now = context.server.now;
        // A held range is compared again until it is released.
        for scope in comparison.take_damaged_scopes().into_iter().filter(|_| !matches!(purpose, Purpose::Release(_))) {
            self.retries.insert_scope(now, scope, matches!(purpose, Purpose::Retry(_)));
        }
        match (&*purpose, outcome) {
            // A member that stays healthy without answering has a stalled disk, which must not prevent its retirement.
            (Purpose::Metadata { start_time }, Some(_)) if are_backups_healthy(context, peers) => {
                context.server.counters.metadata_comparisons += 1;
                self.compared_ids = comparison.prover.get_replicas().to_vec();
                self.next_metadata_time =
                    now + ((now - *start_time) * INTERVAL_FACTOR).clamp(MIN_METADATA_INTERVAL, MAX_METADATA_INTERVAL);
            }
            (Purpose::Release(range), Some(outcome)) if can_release_range(local, range, comparison, &outcome) => {
                let (volume_id, epoch) = (local.header.volume_id, local.header.sealed_epoch);
                context.send_to_controller(ControlRequest::ReleaseHeldRange { volume_id, epoch, range: range.clone() });
            }
            (Purpose::Release(range), None) if range.is_divergence() && comparison.has_difference() => {}
            (Purpose::Retry(scope), Some(VerifyOutcome::Interrupted)) => {
                self.retries.insert_scope(now, scope.clone(), true)
            }
            (_, Some(_)) => {}
            (_, None) => return,
        }
        self.next_release_time = now + context.server.timeouts.held_region_interval;
        self.running = None;
    }

    fn choose_comparison(
        &mut self,
        local: &LocalState,
        context: &Context,
        peers: &[Peer],
    ) -> Option<(ComparisonScope, Purpose)> {
        let (config, now) = (&local.config, context.server.now);
        let is_retiring = config.members.len() > REPLICA_COUNT;
        if !is_retiring {
            self.compared_ids.clear();
        }
        let has_session = peers.iter().any(|peer| peer.rebuild.is_some());
        let is_required = is_retiring && !self.are_members_compared(local);
        let has_work = is_retiring
            || now >= self.next_metadata_time
            || !config.held_regions.is_empty()
            || !self.retries.is_empty();
        if !has_work || config.members.len() < 2 || !are_backups_healthy(context, peers) {
            return None;
        }
        if self.queued_ranges.is_empty()
            && (now >= self.next_release_time || self.last_queued_regions != config.held_regions)
        {
            self.last_queued_regions.clone_from(&config.held_regions);
            self.queued_ranges
                .extend(config.held_regions.iter_ranges().filter(|range| has_all_copies(local, range)).cloned());
        }
        if let Some(range) = self.queued_ranges.pop().filter(|range| has_all_copies(local, range)) {
            return Some((ComparisonScope::Regions(range.regions.clone()), Purpose::Release(range)));
        }
        let is_disk_full = context.server.is_disk_full || peers.iter().any(|peer| peer.link.is_disk_full);
        if !is_disk_full && let Some(scope) = self.retries.take_due_scope(now) {
            return Some((scope.clone(), Purpose::Retry(scope)));
        }
        let is_due = is_required || now >= self.next_metadata_time && !is_disk_full && !has_session;
        is_due.then_some((ComparisonScope::Metadata { is_table_scanned: false }, Purpose::Metadata { start_time: now }))
    }
}

pub(super) fn are_backups_healthy(context: &Context, peers: &[Peer]) -> bool {
    peers.iter().all(|peer| peer.rebuild.is_some() || peer.is_healthy_backup(context.server))
}

/// Without one of the divergent replicas, the others may agree although it had the only right content.
fn has_all_copies(local: &LocalState, range: &HeldRange) -> bool {
    range.iter_replica_ids().all(|id| local.config.find_member(id).is_some())
        || mutation::is_enabled(Mutation::ReleaseHoldWithoutAllReplicas)
}

fn can_release_range(
    local: &LocalState,
    range: &HeldRange,
    comparison: &MemberComparison,
    outcome: &VerifyOutcome,
) -> bool {
    match outcome {
        VerifyOutcome::Identical { .. } => true,
        // The config now holds the divergent regions of a related volume's range for their own cause.
        VerifyOutcome::Different { .. } => {
            !range.is_divergence() && !comparison.has_found_damage && local.header.unreported_regions.is_empty()
        }
        VerifyOutcome::Interrupted => false,
    }
}
