//! `volume verify`: a proof over all members, reading every block.

use tervol_protocol::{ControlRequest, REGION_BYTES, VerifyOutcome, VerifyReport};

use super::Peer;
use super::comparison::{ComparisonScope, MemberComparison};
use crate::Context;
use crate::local_state::LocalState;

pub(super) struct Verification {
    pub verify_id: u64,
    pub comparison: MemberComparison,
    pub outcome: Option<VerifyOutcome>,
    /// Becomes `outcome` once the config holds all divergent regions.
    pending_outcome: Option<VerifyOutcome>,
}

impl Verification {
    pub fn new(local: &LocalState, context: &Context, verify_id: u64) -> Self {
        let comparison = MemberComparison::new(local, context, ComparisonScope::AllData);
        Self { verify_id, comparison, outcome: None, pending_outcome: None }
    }

    pub fn continue_comparison(&mut self, local: &mut LocalState, context: &mut Context, peers: &[Peer]) {
        if self.outcome.is_none() && self.pending_outcome.is_none() {
            self.pending_outcome = self.comparison.advance_comparison(local, context, peers);
        }
        if let Some(outcome) = self.pending_outcome.take_if(|_| local.header.unreported_regions.is_empty()) {
            self.outcome = Some(outcome);
            self.send_report(local, context);
        }
    }

    pub fn send_report(&self, local: &LocalState, context: &mut Context) {
        let completed_count = self.comparison.prover.verified_region_count;
        let total_count = self.comparison.prover.total_region_count;
        context.send_to_controller(ControlRequest::VerifyReport(VerifyReport {
            volume_id: local.header.volume_id,
            verify_id: self.verify_id,
            completed_bytes: completed_count * REGION_BYTES,
            total_bytes: total_count.max(completed_count) * REGION_BYTES,
            outcome: self.outcome.clone(),
        }));
    }
}
