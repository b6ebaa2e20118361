//! Compares the members of a converted volume.
//!
//! A conversion computes a checksum from what the disk returns, so a stale block with the right CRC32C gets a valid one.
//! Invariant: while [`LocalState::is_uncompared`], no block reaches a guest, a reader, a clone, a repair or a former member.
//! That phase ends when each readable block is equal on two members and contradicted by none, or is held for the operator.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{ChecksumConversion, ChecksumPhase, Lsn, REGION_BYTES, RecordBody, VerifyOutcome};

use super::Peer;
use super::comparison::{ComparisonScope, MemberComparison};
use super::comparison_retries::ComparisonRetries;
use super::divergence::are_backups_healthy;
use crate::Context;
use crate::local_state::LocalState;
use crate::rebuild::proof::Prover;

pub(super) struct ConversionDriver {
    /// As of the last sequenced record.
    phase: ChecksumPhase,
    comparison: Option<Box<MemberComparison>>,
    is_comparison_finished: bool,
}

impl ConversionDriver {
    /// Must precede the sessions of the epoch, so that their proofs cover full checksums. A replica computes those that it lacks.
    pub fn new(local: &mut LocalState, context: &mut Context, epoch_start_lsn: Lsn) -> Self {
        let phase = local.log.compute_state(epoch_start_lsn).checksum_phase;
        let mut driver = Self { phase, comparison: None, is_comparison_finished: false };
        if phase.is_in_progress() && phase != ChecksumPhase::Comparing {
            driver.set_phase(local, context, ChecksumPhase::Comparing);
        }
        driver
    }

    fn set_phase(&mut self, local: &mut LocalState, context: &mut Context, phase: ChecksumPhase) {
        self.phase = phase;
        local.log.sequence_record(context, local.header.sealed_epoch, RecordBody::SetChecksumPhase(phase));
    }

    pub fn find_prover(&mut self) -> Option<&mut Prover> {
        self.comparison.as_mut().map(|comparison| &mut comparison.prover)
    }

    /// The epoch must be committed, and no handover may be pending.
    pub fn advance_conversion(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        peers: &[Peer],
        retries: &mut ComparisonRetries,
    ) {
        if self.phase != ChecksumPhase::Comparing {
            return;
        }
        let is_comparison_required = !local.has_compared_origin
            && !is_sole_member_accepted(local)
            && !mutation::is_enabled(Mutation::SkipConversionComparison);
        if is_comparison_required && !self.is_comparison_finished {
            self.advance_comparison(local, context, peers, retries);
        }
        if (self.is_comparison_finished || !is_comparison_required) && are_held_regions_known(local, peers) {
            self.comparison = None;
            self.set_phase(local, context, ChecksumPhase::Converted);
        }
    }

    fn advance_comparison(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        peers: &[Peer],
        retries: &mut ComparisonRetries,
    ) {
        if self.comparison.is_none() && local.config.members.len() >= 2 && are_backups_healthy(context, peers) {
            let scope = ComparisonScope::Metadata { is_table_scanned: true };
            self.comparison = Some(Box::new(MemberComparison::new(local, context, scope)));
        }
        let Some(comparison) = &mut self.comparison else { return };
        let outcome = comparison.advance_comparison(local, context, peers);
        // The retry follows this phase, so its read starts the repair.
        for scope in comparison.take_damaged_scopes() {
            retries.insert_scope(context.server.now, scope, false);
        }
        let Some(outcome) = outcome else { return };
        self.comparison = None;
        self.is_comparison_finished = outcome != VerifyOutcome::Interrupted;
    }
}

/// The next primary gets the held regions from the controllers. Each backup needs them before it applies
/// `ChecksumPhase::Converted`, because it then serves snapshots.
fn are_held_regions_known(local: &LocalState, peers: &[Peer]) -> bool {
    let config = &local.config;
    let mut backups = peers.iter().filter(|peer| config.find_member(peer.link.endpoint.replica_id).is_some());
    local.header.unreported_regions.is_empty()
        && (config.held_regions.is_empty()
            || backups.all(|peer| peer.link.config_revision.is_none_or(|revision| revision >= config.revision)))
}

/// A forced recovery and a resolution accept the content of the replica that they keep.
fn is_sole_member_accepted(local: &LocalState) -> bool {
    let config = &local.config;
    config.members.len() == 1 && (config.recovery.is_some() || config.is_replica_chosen(local.replica_id))
}

/// Returns whether only a former member may join, because it has its own copy of the sole member's blocks.
pub(super) fn requires_former_member(local: &LocalState) -> bool {
    local.is_uncompared() && local.config.members.len() == 1 && !is_sole_member_accepted(local)
}

pub(super) fn find_progress(local: &LocalState, peers: &[Peer]) -> Option<ChecksumConversion> {
    local.is_uncompared().then(|| {
        let region_count = peers.iter().filter_map(|peer| peer.link.unconverted_region_count).max().unwrap_or(0);
        ChecksumConversion { remaining_bytes: region_count.saturating_mul(REGION_BYTES), is_comparing: true }
    })
}
