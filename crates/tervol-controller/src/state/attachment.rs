//! Which gateway may use a volume.

use serde::{Deserialize, Serialize};
use tervol_protocol::{AttachError, Attachment, AttachmentGeneration, BootId, GatewayId, Takeover, VolumeId};

use super::Transaction;
use crate::api::EventKind;

/// Gateway boots per volume whose latest request is remembered.
const REQUEST_HISTORY_CAPACITY: usize = 8;

/// The latest attach request of one gateway boot. A replay of it, or of an earlier one, must not fence the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AttachRequest {
    gateway_id: GatewayId,
    boot_id: BootId,
    request_id: u64,
    granted: Option<Attachment>,
}

impl Transaction<'_> {
    pub(super) fn attach_volume(
        &mut self,
        gateway_id: GatewayId,
        boot_id: BootId,
        request_id: u64,
        name: &str,
        is_forced: bool,
    ) -> Option<()> {
        if !self.state.is_granted(gateway_id, name) {
            self.applied.attach_result = Some(Err(AttachError::NotGranted { name: name.to_owned() }));
            return None;
        }
        let Some(mut record) = self.state.find_volume(name).cloned() else {
            self.applied.attach_result = Some(Err(AttachError::UnknownVolume { name: name.to_owned() }));
            return None;
        };
        if record.is_attachment_delayed() {
            // The gateway repeats its request.
            return None;
        }
        let volume_id = record.config.volume_id;
        let refusal = Err(AttachError::AttachedElsewhere { name: name.to_owned() });
        let is_same_boot = |request: &AttachRequest| (request.gateway_id, request.boot_id) == (gateway_id, boot_id);
        if let Some(previous) = record.attach_requests.iter().copied().find(is_same_boot)
            && request_id <= previous.request_id
        {
            if request_id == previous.request_id {
                let is_held = previous.granted.is_some_and(|granted| record.config.has_attachment(granted));
                self.applied.attach_result = Some(if is_held { Ok(record.config) } else { refusal });
            }
            return None;
        }

        // The destination of a migration connects while the source runs, so it never fences, not even by force.
        let is_standby = record.handoff_gateway.as_deref().map(GatewayId::from_name) == Some(gateway_id);
        let is_granted = is_forced || is_standby || !record.is_held_by_other(gateway_id);
        let granted =
            is_granted.then(|| Attachment { gateway_id, generation: AttachmentGeneration(self.allocate_id()) });
        record.attach_requests.retain(|request| !is_same_boot(request));
        record.attach_requests.push_front(AttachRequest { gateway_id, boot_id, request_id, granted });
        record.attach_requests.truncate(REQUEST_HISTORY_CAPACITY);
        let Some(attachment) = granted else {
            self.state.volumes.insert(volume_id, record);
            self.applied.attach_result = Some(refusal);
            return None;
        };
        if is_standby {
            record.config.standby = granted;
        } else {
            if record.is_held_by_other(gateway_id) {
                record.revoke_gateways(Some(gateway_id));
            }
            record.config.attachment = granted;
        }
        let detail = format!(
            "gateway_id={:x} generation={} is_forced={is_forced} is_standby={is_standby}",
            gateway_id.0, attachment.generation
        );
        self.log_event(EventKind::Attached, Some(name), None, detail);
        self.publish_volume(record);
        self.applied.attach_result = Some(Ok(self.state.volumes[&volume_id].config.clone()));
        Some(())
    }

    /// The standby gets a generation above the source's, however often the source has attached since.
    pub(super) fn take_over_volume(
        &mut self,
        volume_id: VolumeId,
        standby_generation: AttachmentGeneration,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        let standby = record.config.standby.filter(|standby| standby.generation == standby_generation)?;
        let (gateway, generation) = (record.handoff_gateway.take()?, AttachmentGeneration(self.allocate_id()));
        record.config.attachment = Some(Attachment { generation, ..standby });
        (record.config.standby, record.config.takeover) = (None, Some(Takeover { standby_generation, generation }));
        let detail = format!("gateway={gateway} took over with generation={generation}");
        record.reserved_gateway = record.reserved_gateway.and(Some(gateway));
        self.log_event(EventKind::Handoff, Some(&record.config.name), None, detail);
        self.publish_volume(record)
    }

    pub(super) fn detach_volume(&mut self, volume_id: VolumeId, generation: AttachmentGeneration) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        if record.config.standby.is_some_and(|standby| standby.generation == generation) {
            record.config.standby = None;
        } else {
            record.config.attachment.take_if(|attachment| attachment.generation == generation)?;
        }
        self.log_event(EventKind::Detached, Some(&record.config.name), None, format!("generation={generation}"));
        self.publish_volume(record)
    }
}
