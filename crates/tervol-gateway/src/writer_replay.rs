//! Repeats the `RecordWriter` and `Detach` requests of this gateway's previous process, which the controllers may not have committed.
//!
//! Each request names its attachment generation, so it has no effect after a forced detach.

use serde::{Deserialize, Serialize};
use tervol_protocol::{Attachment, ClusterId, ControlCommand, ControlRequest, VolumeConfig, VolumeId, WriterRecord};

/// The writers of one attachment. It is stored in the gateway's writer file.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AttachmentWriters {
    pub cluster_id: ClusterId,
    pub volume_id: VolumeId,
    pub attachment: Attachment,
    /// A record without writers stands for an unanswered detach.
    pub record: Option<WriterRecord>,
}

impl AttachmentWriters {
    pub fn build_request(&self) -> ControlRequest {
        let generation = self.attachment.generation;
        if self.record.as_ref().is_some_and(|record| record.writers.is_empty()) {
            return ControlRequest::Detach { volume_id: self.volume_id, generation };
        }
        ControlRequest::RecordWriter { volume_id: self.volume_id, generation, writer: self.record.clone() }
    }

    /// Returns whether `command` shows that the record is committed, or that the attachment has ended.
    pub fn handle_command(&mut self, command: &ControlCommand) -> bool {
        let generation = self.attachment.generation;
        match command {
            ControlCommand::Volume(config) => config.volume_id == self.volume_id && self.handle_config(config),
            ControlCommand::VolumeDeleted { volume_id, .. } => *volume_id == self.volume_id,
            ControlCommand::NotGranted { volume_id, revision, .. } => {
                *volume_id == self.volume_id && revision.0 > generation.0
            }
            // The controllers of a new cluster give no other answer about a volume ID that they have yet to allocate.
            ControlCommand::AttachmentList { attachments, .. } => {
                !attachments.iter().any(|listed| listed.volume_id == self.volume_id && listed.generation >= generation)
            }
            _ => false,
        }
    }

    fn handle_config(&mut self, config: &VolumeConfig) -> bool {
        if config.cluster_id != self.cluster_id {
            return true;
        }
        let attachment = &mut self.attachment;
        if let Some(takeover) = config.takeover.filter(|takeover| takeover.standby_generation == attachment.generation)
        {
            attachment.generation = takeover.generation;
        }
        if config.has_attachment(*attachment) {
            return config.find_writer_record(attachment.gateway_id) == self.record.as_ref();
        }
        // A deposed leader's config may precede the attachment.
        config.revision.0 > attachment.generation.0
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{AttachmentGeneration, BootId, GatewayId, NbdPeer, Revision, Takeover, Writer};

    use super::*;

    fn build_attachment(generation: u64) -> Attachment {
        Attachment { gateway_id: GatewayId(1), generation: AttachmentGeneration(generation) }
    }

    fn build_writers() -> AttachmentWriters {
        let writers = vec![Writer { peer: NbdPeer::Unknown, lock_token: None }];
        let record = Some(WriterRecord { writers, boot_id: BootId(1) });
        AttachmentWriters { cluster_id: ClusterId(1), volume_id: VolumeId(1), attachment: build_attachment(10), record }
    }

    fn build_config(revision: u64) -> VolumeConfig {
        let config = VolumeConfig::new(ClusterId(1), VolumeId(1), "db".into(), 4096, Vec::new());
        VolumeConfig { revision: Revision(revision), ..config }
    }

    #[test]
    fn end_replay_after_detach_but_not_at_config_of_deposed_leader() {
        let mut writers = build_writers();
        assert!(!writers.handle_command(&ControlCommand::Volume(build_config(9))));
        assert!(writers.handle_command(&ControlCommand::Volume(build_config(12))));
        assert!(
            writers.handle_command(&ControlCommand::AttachmentList { boot_id: BootId(2), attachments: Vec::new() })
        );
    }

    #[test]
    fn replay_record_of_standby_after_its_promotion() {
        let mut writers = build_writers();
        let attachment = build_attachment(12);
        let takeover =
            Takeover { standby_generation: writers.attachment.generation, generation: attachment.generation };
        let mut config = VolumeConfig { attachment: Some(attachment), takeover: Some(takeover), ..build_config(13) };
        assert!(!writers.handle_command(&ControlCommand::Volume(config.clone())));
        let ControlRequest::RecordWriter { generation, writer, .. } = writers.build_request() else { unreachable!() };
        assert_eq!(generation, attachment.generation);
        config.writer = writer;
        assert!(writers.handle_command(&ControlCommand::Volume(config)));
    }
}
