//! Issues attachment tokens. Each records its issuer; `earlier_releases` infers that of a token from before cluster version 8.

mod earlier_releases;

use tervol_api::TokenOrigin;
use tervol_protocol::{
    AttachmentToken, ClusterVersion, GatewayId, IssuedToken, Revision, TokenBinding, TokenIssuer, WriterRecord,
};

pub(super) use self::earlier_releases::RECOVERY_UPDATE_TOKEN;
use self::earlier_releases::decode_issuer;
pub(crate) use self::earlier_releases::tag_update_token;
use super::attachment_state::Transition;
use super::{Transaction, VolumeRecord};

pub(crate) fn get_token_origin(issued: IssuedToken) -> TokenOrigin {
    match issued.issuer.or_else(|| decode_issuer(issued.update_token)) {
        Some(TokenIssuer::Orchestrator) => TokenOrigin::Kept,
        Some(TokenIssuer::Recovery) => TokenOrigin::Recovery,
        Some(TokenIssuer::Operator) | None => TokenOrigin::Other,
    }
}

pub(super) fn set_single_connection(writer: &mut WriterRecord) {
    if let Some(binding) = writer.token.as_mut().and_then(|issued| issued.binding.as_mut()) {
        binding.is_single_connection = true;
    }
}

impl VolumeRecord {
    /// Whether `VolumeUpdate::EnsureToken` has no effect.
    pub(crate) fn has_token_to_keep(&self) -> bool {
        let token = self.config.writer.token;
        token.is_some_and(|issued| issued.is_required && get_token_origin(issued) != TokenOrigin::Recovery)
    }
}

impl Transaction<'_> {
    /// Returns the value of `IssuedToken::issuer` that the cluster version permits.
    pub(super) fn filter_issuer(&self, issuer: TokenIssuer) -> Option<TokenIssuer> {
        (self.state.cluster_version >= ClusterVersion::V8).then_some(issuer)
    }

    fn issue_token(
        &mut self,
        record: &mut VolumeRecord,
        gateway_id: GatewayId,
        issuer: TokenIssuer,
        is_required: bool,
    ) -> IssuedToken {
        let (cluster_id, volume_id) = (record.config.cluster_id, record.config.volume_id);
        let token = AttachmentToken { cluster_id, volume_id, revision: Revision(self.allocate_global_id()) };
        let update_token = record.update_token;
        let issuer = self.filter_issuer(issuer);
        let is_exclusive = self.state.has_corrected_transitions()
            && issuer.or_else(|| decode_issuer(update_token)) != Some(TokenIssuer::Orchestrator);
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
            issuer,
            binding: (self.state.cluster_version >= ClusterVersion::V8).then(TokenBinding::default),
        }
    }

    /// Part of the finalization to version 8. The gateway of each token then binds it to its present or next client.
    pub(super) fn add_token_bindings(&mut self) {
        let has_token =
            |record: &&VolumeRecord| record.config.writer.token.or(record.config.standby_writer.token).is_some();
        for mut record in Vec::from_iter(self.state.volumes.values().filter(has_token).cloned()) {
            for issued in
                [&mut record.config.writer.token, &mut record.config.standby_writer.token].into_iter().flatten()
            {
                issued.binding.get_or_insert_default();
            }
            self.publish_volume(record);
        }
    }

    /// Executes `VolumeUpdate::Attach`. The caller must publish `record` with fences.
    pub(super) fn reserve_volume(
        &mut self,
        record: &mut VolumeRecord,
        gateway: &str,
        issuer: TokenIssuer,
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
        let writer = &record.config.writer;
        // The primary then refuses the old writer, also if its gateway does not learn of the new token.
        if writer.is_token_required() || is_token_only && writer.has_writer_without_token() {
            record.fences.has_replaced_writer |= record.config.attachment.is_some();
            record.change_attachment(Transition::DetachHolder);
        }
        record.config.writer.token = Some(self.issue_token(record, gateway_id, issuer, is_token_only));
        if !is_token_only {
            record.fences.lift_fence(gateway_id);
        }
        // A displaced machine's guest with a plain name could write once the token has ended.
        if !is_token_only || self.state.cluster_version < ClusterVersion::V8 {
            record.fences.readmit_displaced_machines(gateway_id);
        }
        record.change_attachment(Transition::SetReservation(Some(gateway)));
    }

    /// A repeated handoff keeps its token. The destination's token has the restrictions of the source's.
    pub(super) fn issue_handoff_token(&mut self, record: &mut VolumeRecord, gateway_id: GatewayId) {
        let issued = match record.config.standby_writer.token {
            Some(issued) => IssuedToken { update_token: record.update_token, ..issued },
            None => {
                self.issue_token(record, gateway_id, TokenIssuer::Operator, record.config.writer.is_token_required())
            }
        };
        record.config.standby_writer.token = Some(issued);
        if record.config.writer.find_binding().is_some_and(|binding| binding.is_single_connection) {
            set_single_connection(&mut record.config.standby_writer);
        }
    }
}
