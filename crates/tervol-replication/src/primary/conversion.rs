//! Takes a migrated volume through the phases of its checksum conversion. Each server converts its replica by itself.

use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{ChecksumConversion, ChecksumPhase, Lsn, REGION_BYTES, RecordBody, Timestamp, VerifyOutcome};

use super::Peer;
use super::comparison::{ComparisonScope, MemberComparison};
use crate::Context;
use crate::local_state::LocalState;
use crate::rebuild::proof::Prover;

/// The delay after a comparison without a match doubles within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_hours(1);

pub(super) struct ConversionDriver {
    /// As of the last sequenced record.
    phase: ChecksumPhase,
    /// The highest count of any member.
    unconverted_region_count: u64,
    comparison: Option<Box<MemberComparison>>,
    retry_time: Timestamp,
    retry_delay: Duration,
}

impl ConversionDriver {
    /// Must precede the first write of the epoch, so that digests cover the full checksum of each.
    pub fn new(local: &mut LocalState, context: &mut Context, epoch_start_lsn: Lsn) -> Self {
        let mut driver = Self {
            phase: local.log.compute_state(epoch_start_lsn).checksum_phase,
            unconverted_region_count: context.io.count_unconverted_regions(),
            comparison: None,
            retry_time: context.server.now,
            retry_delay: MIN_RETRY_DELAY,
        };
        if driver.phase == ChecksumPhase::Migrated {
            driver.set_phase(local, context, ChecksumPhase::Converting { last_crc_lsn: epoch_start_lsn });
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

    pub fn get_progress(&self, local: &LocalState) -> Option<ChecksumConversion> {
        let phase = local.log.get_applied_state().checksum_phase;
        let remaining_bytes = self.unconverted_region_count.saturating_mul(REGION_BYTES);
        phase
            .is_in_progress()
            .then_some(ChecksumConversion { remaining_bytes, is_comparing: phase == ChecksumPhase::Comparing })
    }

    /// The epoch must be committed, and no handover may be pending.
    pub fn advance_conversion(&mut self, local: &mut LocalState, context: &mut Context, peers: &[Peer]) {
        match self.phase {
            ChecksumPhase::Converting { .. } => {
                let backups = peers.iter().filter(|peer| peer.rebuild.is_none());
                let counts = backups.map(|peer| peer.link.unconverted_region_count.unwrap_or(1));
                self.unconverted_region_count = counts.fold(context.io.count_unconverted_regions(), u64::max);
                if self.unconverted_region_count == 0 && can_compare_members(local, context, peers) {
                    self.set_phase(local, context, ChecksumPhase::Comparing);
                }
            }
            ChecksumPhase::Comparing if mutation::is_enabled(Mutation::SkipConversionComparison) => {
                self.set_phase(local, context, ChecksumPhase::Converted)
            }
            ChecksumPhase::Comparing => self.advance_comparison(local, context, peers),
            ChecksumPhase::Native | ChecksumPhase::Migrated | ChecksumPhase::Converted => {}
        }
    }

    fn advance_comparison(&mut self, local: &mut LocalState, context: &mut Context, peers: &[Peer]) {
        if self.comparison.is_none()
            && context.server.now >= self.retry_time
            && !local.has_held_regions()
            && can_compare_members(local, context, peers)
        {
            let scope = ComparisonScope::Metadata { is_table_scanned: true };
            self.comparison = Some(Box::new(MemberComparison::new(local, context, scope)));
        }
        let Some(comparison) = &mut self.comparison else { return };
        let Some(outcome) = comparison.advance_comparison(local, context, peers) else { return };
        self.comparison = None;
        if let VerifyOutcome::Identical { .. } = outcome {
            return self.set_phase(local, context, ChecksumPhase::Converted);
        }
        self.retry_time = context.server.now + self.retry_delay;
        self.retry_delay = (2 * self.retry_delay).min(MAX_RETRY_DELAY);
    }
}

/// A learner converts during its proof only if the phase precedes its session. A later member is compared by its barrier.
fn can_compare_members(local: &LocalState, context: &Context, peers: &[Peer]) -> bool {
    local.config.members.len() >= 2 && peers.iter().all(|peer| peer.is_healthy_backup(context.server))
}
