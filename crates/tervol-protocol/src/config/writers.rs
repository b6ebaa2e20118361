//! The rule for changing a volume's writer.

use super::VolumeConfig;
use crate::mutation::{self, Mutation};
use crate::{AttachmentToken, MAX_WRITER_PROCESS_COUNT, WriterConflict, WriterRecord, WriterUpdate};

impl VolumeConfig {
    pub fn get_writer_record(&self, is_standby: bool) -> &WriterRecord {
        if is_standby { &self.standby_writer } else { &self.writer }
    }

    /// Whether `token` was issued for this volume, and no gateway has it any more.
    pub fn has_token_ended(&self, token: AttachmentToken) -> bool {
        (token.cluster_id, token.volume_id) == (self.cluster_id, self.volume_id)
            && token.revision <= self.revision
            && !self.writer.has_token(token)
            && !self.standby_writer.has_token(token)
    }

    /// The gateway and the controllers both apply this rule. It ignores `update.version`.
    pub fn check_writer_update(&self, is_standby: bool, update: &WriterUpdate) -> Result<(), WriterConflict> {
        let record = self.get_writer_record(is_standby);
        if let Some(claim) = update.token_claim {
            let binding = record.find_binding().filter(|_| record.has_token(claim.token));
            if binding.ok_or(WriterConflict::TokenEnded)?.client.is_some_and(|client| client != claim.client) {
                return Err(WriterConflict::OtherTokenClient);
            }
        }
        let is_new_writer = match (update.used_token, update.processes.first()) {
            (Some(token), _) if !record.has_token(token) => return Err(WriterConflict::TokenEnded),
            (Some(_), Some(process)) => return Err(WriterConflict::OtherProcess(*process)),
            (Some(_), None) => !record.is_token_required(),
            (None, Some(_)) if record.is_token_required() && !mutation::is_enabled(Mutation::WriteBesideToken) => {
                return Err(WriterConflict::TokenRequired);
            }
            (None, Some(_)) if update.processes.len() > MAX_WRITER_PROCESS_COUNT => {
                return Err(WriterConflict::TooManyProcesses);
            }
            (None, Some(_)) => !record
                .processes
                .iter()
                .any(|recorded| update.processes.iter().any(|process| process.is_same_process(*recorded))),
            (None, None) if update.has_lock_writer && record.is_token_required() => {
                return Err(WriterConflict::TokenRequired);
            }
            (None, None) => update.has_lock_writer && !record.has_lock_writer,
        };
        // The guest may have migrated, and only read since.
        if is_new_writer
            && !is_standby
            && !self.is_multi_writer
            && self.standby_writer.has_writer()
            && !mutation::is_enabled(Mutation::AdmitWriterOnHandoffSource)
        {
            return Err(WriterConflict::StandbyWriter);
        }
        Ok(())
    }

    pub fn accepts_writer_update(&self, is_standby: bool, update: &WriterUpdate) -> bool {
        if update.confirms_token {
            let holder_id = self.attachment.filter(|_| !is_standby).map(|holder| holder.gateway_id);
            return self
                .writer
                .token
                .is_some_and(|issued| issued.is_unconfirmed && Some(issued.gateway_id) == holder_id);
        }
        let is_newer = update.version > self.get_writer_record(is_standby).version;
        (is_newer || mutation::is_enabled(Mutation::SkipWriterVersionCheck))
            && update.source_revision.is_none_or(|revision| revision == self.writer.first_revision.unwrap_or_default())
            && self.check_writer_update(is_standby, update).is_ok()
    }

    /// Returns false, and changes nothing, unless [`Self::accepts_writer_update`].
    pub fn apply_writer_update(&mut self, is_standby: bool, update: &WriterUpdate) -> bool {
        if !self.accepts_writer_update(is_standby, update) {
            return false;
        }
        let record = if is_standby { &mut self.standby_writer } else { &mut self.writer };
        if let Some(issued) = record.token.as_mut().filter(|_| update.confirms_token) {
            issued.is_unconfirmed = false;
            return true;
        }
        record.version = update.version;
        record.processes.clone_from(&update.processes);
        record.has_lock_writer = update.has_lock_writer;
        if let Some(issued) = &mut record.token {
            issued.is_required |= update.used_token.is_some();
            if let Some((binding, claim)) = issued.binding.as_mut().zip(update.token_claim) {
                (binding.client, binding.is_spent) = (Some(claim.client), claim.is_spent);
            }
        }
        true
    }
}
