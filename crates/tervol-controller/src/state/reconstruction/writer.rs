//! Which attachment and which token outlast a controller recovery. Neither may return once it has ended.

use tervol_api::EventKind;
use tervol_protocol::{AttachmentToken, GatewayId, IssuedToken, ReplicaId, Revision, TokenIssuer, VolumeConfig};

use super::ReportedReplica;
use super::resolution::Evidence;
use crate::state::token::RECOVERY_UPDATE_TOKEN;
use crate::state::{ClusterState, Transaction, VolumeRecord};

impl<'a> Evidence<'a> {
    /// Returns the newest reported config if nothing shows that its attachment has ended. Had another begun, the log would
    /// have its generation.
    fn find_attached_config(&self) -> Option<&'a VolumeConfig> {
        let config = self.iter_reported_configs().max_by_key(|config| config.revision)?;
        // The surviving controller may have a later config that reached no server.
        let is_current = config.epoch.get_election_count() >= self.count_elections()
            && config.attachment == self.find_newest_config()?.attachment
            && self.replicas.iter().filter_map(|replica| replica.entry.config.as_deref()).all(|other| {
                (other.attachment, &other.writer) == (config.attachment, &config.writer)
                    || self.is_earlier_config(other, config)
            });
        let has_config = |replica: &&&ReportedReplica| replica.entry.config.as_deref() == Some(config);
        let witness_ids: Vec<_> =
            self.replicas.iter().filter(has_config).map(|replica| replica.entry.replica_id).collect();
        let is_witnessed =
            witness_ids.len() >= 2 || config.primary.is_some_and(|primary| witness_ids.contains(&primary.replica_id));
        let is_latest = config.attachment?.generation >= self.replicas.first()?.entry.attachment_generation;
        (is_current && is_witnessed && is_latest).then_some(config)
    }

    /// Returns the surviving config if it has every acknowledged change.
    pub fn find_current_config(&self) -> Option<&'a VolumeConfig> {
        let config = &self.surviving_record?.config;
        let is_proved = self.reconstruction.proved_revision == Some(self.reconstruction.surviving_revision);
        // The record of a volume that an earlier recovery has left unresolved is from that one's directory, of any age.
        let is_own = config.revision.get_generation() == self.reconstruction.surviving_revision.get_generation();
        (is_proved && is_own && self.is_latest_config(config)).then_some(config)
    }

    /// The end of an attachment is acknowledged once the primary has it in memory, so no other replica can rule it out.
    fn has_running_primary(&self, config: &VolumeConfig) -> bool {
        let is_running = |replica_id: ReplicaId| {
            self.replicas.iter().any(|replica| replica.entry.replica_id == replica_id && replica.entry.config.is_some())
        };
        match config.primary {
            Some(primary) => is_running(primary.replica_id),
            None => config.members.iter().all(|member| is_running(member.location.replica_id)),
        }
    }

    /// Returns the config whose holder may go on writing.
    fn find_holder_config(&self, state: &ClusterState) -> Option<&'a VolumeConfig> {
        let reported = self.find_attached_config()?;
        if !state.has_corrected_transitions() {
            return Some(reported);
        }
        // A later config may have another token. If the gateway has released the attachment, the primary need not have it.
        let is_proved = self.find_current_config().is_some() || self.has_running_primary(reported);
        self.find_latest_config().filter(|_| is_proved)
    }

    pub fn restore_writer(&self, state: &ClusterState, config: &mut VolumeConfig) {
        if let Some(previous) = self.find_holder_config(state) {
            config.attachment = previous.attachment;
            config.takeover = previous.takeover;
            config.writer = previous.writer.clone();
            if let Some(issued) = &mut config.writer.token {
                issued.is_unconfirmed |= state.has_corrected_transitions() && self.find_current_config().is_none();
            }
        } else if let Some(previous) = self.find_current_config() {
            // No replica needs to learn of a token's end while no gateway is attached.
            config.writer.token = previous.writer.token.filter(|issued| !issued.is_unconfirmed);
        }
    }

    /// Returns false if an acknowledged `multi-writer off` may be missing. It needs a volume without a holder, and waits for
    /// the primary. `config` is the recovered one.
    pub fn is_multi_writer_proved(&self, config: &VolumeConfig) -> bool {
        config.attachment.is_some()
            || self.find_current_config().is_some()
            || self.find_latest_config().is_some_and(|latest| self.has_running_primary(latest))
    }

    /// Returns the token that the volume's writers needed last, if `config` has none.
    pub fn find_lost_token(&self, state: &ClusterState, config: &VolumeConfig) -> Option<IssuedToken> {
        let previous =
            self.find_latest_config().or(self.iter_reported_configs().max_by_key(|config| config.revision))?;
        let is_lost = state.has_corrected_transitions() && config.writer.token.is_none();
        previous.writer.token.filter(|issued| issued.is_required && is_lost)
    }
}

impl Transaction<'_> {
    /// `issued` may have ended. A token that no client has keeps plain names read-only until the next attach or detach.
    pub(super) fn replace_lost_token(&mut self, record: &mut VolumeRecord, issued: IssuedToken) {
        let token = AttachmentToken { revision: Revision(self.allocate_id()), ..issued.token };
        let issuer = self.filter_issuer(TokenIssuer::Recovery);
        record.config.writer.token =
            Some(IssuedToken { token, update_token: RECOVERY_UPDATE_TOKEN, is_unconfirmed: false, issuer, ..issued });
    }

    /// The gateway no longer has the attachment that a recovery has restored. Returns `None` unless that ends a token.
    pub(in crate::state) fn end_unconfirmed_token(
        &mut self,
        record: &mut VolumeRecord,
        gateway_id: GatewayId,
    ) -> Option<()> {
        let issued =
            record.config.writer.token.take_if(|issued| issued.is_unconfirmed && issued.gateway_id == gateway_id)?;
        if issued.is_required {
            self.replace_lost_token(record, issued);
        }
        let detail = "the token has ended, because its gateway has not kept the attachment".into();
        self.log_event(EventKind::ControllerRecovery, Some(&record.config.name), None, detail);
        Some(())
    }
}
