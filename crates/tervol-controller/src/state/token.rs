//! Issues attachment tokens.

use tervol_api::{EventKind, TokenOrigin};
use tervol_protocol::{AttachmentToken, GatewayId, IssuedToken, Revision};

use super::{ClusterState, Transaction, VolumeRecord};

/// The high bits of the update token of a `VolumeUpdate::EnsureToken`. `IssuedToken::update_token` is the only field that can
/// record a token's origin at every cluster version and across a controller recovery.
const KEPT_TAG: u64 = 0x6b_6570;
const TAG_SHIFT: u32 = 40;
/// The update token of a token that a controller recovery has substituted for a lost one.
pub(super) const RECOVERY_UPDATE_TOKEN: u64 = u64::MAX;

/// Returns the update token with which `VolumeUpdate::EnsureToken` issues a token of `TokenOrigin::Kept`.
pub(crate) fn tag_update_token(update_token: u64) -> u64 {
    KEPT_TAG << TAG_SHIFT | update_token >> (u64::BITS - TAG_SHIFT)
}

pub(crate) fn get_token_origin(issued: IssuedToken) -> TokenOrigin {
    match issued.update_token {
        RECOVERY_UPDATE_TOKEN => TokenOrigin::Recovery,
        update_token if update_token >> TAG_SHIFT == KEPT_TAG => TokenOrigin::Kept,
        _ => TokenOrigin::Other,
    }
}

impl VolumeRecord {
    /// Whether `VolumeUpdate::EnsureToken` has no effect.
    pub(crate) fn has_token_to_keep(&self) -> bool {
        let token = self.config.writer.token;
        token.is_some_and(|issued| issued.is_required && get_token_origin(issued) != TokenOrigin::Recovery)
    }
}

impl ClusterState {
    /// Whether a request without `keeps_token` is known to have issued a token of `record`, so that it belongs to one particular
    /// client.
    pub(crate) fn is_token_exclusive(&self, record: &VolumeRecord, issued: IssuedToken) -> bool {
        issued.is_exclusive
            || record.first_exclusive_token.is_some_and(|revision| revision <= issued.token.revision)
            || self.has_exclusive_token_event(issued)
    }

    /// Before cluster version 7, only the event at a token's revision records which request has issued it. The texts are those of
    /// release 0.3.0 for `VolumeUpdate::Attach` and `VolumeUpdate::SetHandoff`.
    fn has_exclusive_token_event(&self, issued: IssuedToken) -> bool {
        self.event_log.iter_events_at(issued.token.revision).any(|event| match event.kind {
            EventKind::Attached => event.detail.contains(" is_token_only="),
            EventKind::Handoff => event.detail.ends_with(" may take over"),
            _ => false,
        })
    }
}

impl Transaction<'_> {
    /// Keeps the origin of each holder's token beyond the expiry of its event. It changes no config and no revision.
    pub(super) fn record_exclusive_tokens(&mut self) {
        let find_first_revision = |record: &VolumeRecord| {
            let issued = record.config.writer.token.filter(|issued| self.state.has_exclusive_token_event(*issued))?;
            Some((record.config.volume_id, issued.token.revision))
        };
        for (volume_id, revision) in Vec::from_iter(self.state.volumes.values().filter_map(find_first_revision)) {
            self.state.volumes.entry(volume_id).and_modify(|record| record.first_exclusive_token = Some(revision));
        }
    }

    fn issue_token(&mut self, record: &mut VolumeRecord, gateway_id: GatewayId, is_required: bool) -> IssuedToken {
        let (cluster_id, volume_id) = (record.config.cluster_id, record.config.volume_id);
        let token = AttachmentToken { cluster_id, volume_id, revision: Revision(self.allocate_global_id()) };
        let update_token = record.update_token;
        let is_exclusive = self.state.has_corrected_transitions() && update_token >> TAG_SHIFT != KEPT_TAG;
        let is_plain_name_fenced = is_required
            && record.fences.may_have_lost_fence(gateway_id)
            && !self.state.is_gateway_admitted(gateway_id, record);
        IssuedToken {
            token,
            gateway_id,
            is_required,
            update_token,
            is_plain_name_fenced,
            is_unconfirmed: false,
            is_exclusive,
        }
    }

    /// Executes `VolumeUpdate::Attach`. The caller must publish `record` with fences.
    pub(super) fn reserve_volume(
        &mut self,
        record: &mut VolumeRecord,
        gateway: &str,
        is_forced: bool,
        is_token_only: bool,
    ) {
        let gateway_id = GatewayId::from_name(gateway);
        if record.is_handoff_destination(gateway_id) {
            self.complete_handoff(record);
        }
        if record.is_held_by_other(gateway_id) || is_forced {
            record.revoke_gateways(Some(gateway_id));
        }
        self.forget_handoff(record);
        let writer = &mut record.config.writer;
        // The primary then refuses the old writer, also if its gateway does not learn of the new token.
        if writer.is_token_required() || is_token_only && writer.has_writer_without_token() {
            record.fences.has_replaced_writer |= record.config.attachment.take().is_some();
            writer.processes.clear();
        }
        record.config.writer.token = Some(self.issue_token(record, gateway_id, is_token_only));
        if !is_token_only {
            record.fences.lift_fence(gateway_id);
        }
        record.fences.readmit_displaced_machines();
        record.reserved_gateway = Some(gateway.to_owned());
    }

    /// A repeated handoff keeps its token. The destination needs a token if the source does.
    pub(super) fn issue_handoff_token(&mut self, record: &mut VolumeRecord, gateway_id: GatewayId) {
        let issued = match record.config.standby_writer.token {
            Some(issued) => IssuedToken { update_token: record.update_token, ..issued },
            None => self.issue_token(record, gateway_id, record.config.writer.is_token_required()),
        };
        record.config.standby_writer.token = Some(issued);
    }
}
