//! Infers the issuer of a token that precedes cluster version 8, and so lacks `IssuedToken::issuer`.
//!
//! Release 0.3.1 tags the update token of the issuing request. For release 0.3.0, only that request's event tells.

use tervol_api::EventKind;
use tervol_protocol::{IssuedToken, TokenIssuer};

use crate::state::{ClusterState, Transaction, VolumeRecord};

/// The high bits of the update token of a `VolumeUpdate::EnsureToken`.
const KEPT_TAG: u64 = 0x6b_6570;
const TAG_SHIFT: u32 = 40;
/// The update token of a token of `TokenIssuer::Recovery`. No request has it.
pub(in crate::state) const RECOVERY_UPDATE_TOKEN: u64 = u64::MAX;

/// Returns the update token for a `VolumeUpdate::EnsureToken` below cluster version 8.
pub(crate) fn tag_update_token(update_token: u64) -> u64 {
    KEPT_TAG << TAG_SHIFT | update_token >> (u64::BITS - TAG_SHIFT)
}

pub(super) fn decode_issuer(update_token: u64) -> Option<TokenIssuer> {
    match update_token {
        RECOVERY_UPDATE_TOKEN => Some(TokenIssuer::Recovery),
        _ => (update_token >> TAG_SHIFT == KEPT_TAG).then_some(TokenIssuer::Orchestrator),
    }
}

impl ClusterState {
    /// Whether `issued`, or the token for which a recovery has substituted it, is known to be of `TokenIssuer::Operator`.
    pub(crate) fn is_token_exclusive(&self, record: &VolumeRecord, issued: IssuedToken) -> bool {
        issued.is_exclusive
            || record.first_exclusive_token.is_some_and(|revision| revision <= issued.token.revision)
            || self.find_issuer_in_events(issued) == Some(TokenIssuer::Operator)
    }

    pub(crate) fn is_issuer_unknown(&self, record: &VolumeRecord, issued: IssuedToken) -> bool {
        issued.issuer.or_else(|| decode_issuer(issued.update_token)).is_none()
            && !self.is_token_exclusive(record, issued)
            && self.find_issuer_in_events(issued).is_none()
    }

    /// The texts are those of release 0.3.0 for `VolumeUpdate::Attach`, `SetHandoff` and `EnsureToken`.
    fn find_issuer_in_events(&self, issued: IssuedToken) -> Option<TokenIssuer> {
        self.event_log.iter_events_at(issued.token.revision).find_map(|event| match event.kind {
            EventKind::Attached if event.detail.contains(" is_token_only=") => Some(TokenIssuer::Operator),
            EventKind::Handoff if event.detail.ends_with(" may take over") => Some(TokenIssuer::Operator),
            EventKind::Attached if event.detail.ends_with(" keeps_token=true") => Some(TokenIssuer::Orchestrator),
            _ => None,
        })
    }
}

impl Transaction<'_> {
    /// Part of the finalization to version 7. It changes no config and no revision.
    pub(in crate::state) fn record_exclusive_tokens(&mut self) {
        let find_first_revision = |record: &VolumeRecord| {
            let issued = record.config.writer.token?;
            let is_exclusive = self.state.find_issuer_in_events(issued) == Some(TokenIssuer::Operator);
            is_exclusive.then_some((record.config.volume_id, issued.token.revision))
        };
        for (volume_id, revision) in Vec::from_iter(self.state.volumes.values().filter_map(find_first_revision)) {
            self.state.volumes.entry(volume_id).and_modify(|record| record.first_exclusive_token = Some(revision));
        }
    }

    /// Part of the finalization to version 8. Publishes the issuer of each orchestrator's token that only an event records.
    pub(in crate::state) fn record_orchestrator_tokens(&mut self) {
        let depends_on_event = |record: &&VolumeRecord| {
            record.config.writer.token.is_some_and(|issued| {
                decode_issuer(issued.update_token).is_none()
                    && self.state.find_issuer_in_events(issued) == Some(TokenIssuer::Orchestrator)
            })
        };
        for mut record in Vec::from_iter(self.state.volumes.values().filter(depends_on_event).cloned()) {
            record.config.writer.token.iter_mut().for_each(|issued| issued.issuer = Some(TokenIssuer::Orchestrator));
            self.publish_volume(record);
        }
    }
}
