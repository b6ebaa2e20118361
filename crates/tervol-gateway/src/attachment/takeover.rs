//! The destination's side of a handoff: a standby reads, and its first write makes it the holder.

use tervol_protocol::{Attachment, ControlRequest, VolumeConfig};

use super::AttachedVolume;
use crate::IoRequest;
use crate::outputs::Outputs;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Holder,
    /// The destination of a handoff, which reads while another gateway writes.
    Standby,
    /// A standby that has a write. It sends nothing until it is the holder.
    TakingOver,
}

impl AttachedVolume {
    pub fn is_holder(&self) -> bool {
        self.role == Role::Holder
    }

    pub(super) fn take_over_for_write(&mut self, request: &IoRequest, outputs: &mut Outputs) {
        if request.is_mutation() {
            self.start_takeover(outputs);
        }
    }

    pub(super) fn start_takeover(&mut self, outputs: &mut Outputs) {
        if self.role == Role::Standby {
            self.role = Role::TakingOver;
            self.request_takeover(outputs);
        }
    }

    pub(super) fn request_takeover(&self, outputs: &mut Outputs) {
        let volume_id = self.config.volume_id;
        let generation = self.get_generation();
        outputs.send_control(ControlRequest::TakeOver { volume_id, generation });
    }

    /// Becomes the holder, and returns true, if `config` has an attachment that replaced the standby `own`.
    pub(super) fn finish_takeover(&mut self, own: Attachment, config: &VolumeConfig, outputs: &mut Outputs) -> bool {
        let Some(takeover) = config.takeover else { return false };
        let successor = Attachment { generation: takeover.generation, ..own };
        if takeover.standby_generation != own.generation || !config.has_attachment(successor) {
            return false;
        }
        self.role = Role::Holder;
        self.stream_id.generation = takeover.generation;
        outputs.counters.takeovers += 1;
        true
    }
}
