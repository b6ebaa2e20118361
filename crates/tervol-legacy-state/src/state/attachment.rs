//! Which gateway may use a volume.

use crate::protocol::{
    AttachError, Attachment, AttachmentGeneration, BootId, GatewayId, GatewayInstance, Takeover, VolumeId, WriterRecord,
};
use serde::{Deserialize, Serialize};

use super::{Transaction, VolumeRecord};
use crate::api::EventKind;

/// Gateway boots per volume whose latest request is remembered.
const REQUEST_HISTORY_CAPACITY: usize = 8;

/// The latest attach request of one gateway boot. A replay of it, or of an earlier one, must not fence the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachRequest {
    pub gateway_id: GatewayId,
    pub boot_id: BootId,
    pub request_id: u64,
    pub granted: Option<Attachment>,
}

/// A gateway's [`crate::protocol::ControlRequest::Attach`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachCommand {
    pub gateway_id: GatewayId,
    pub boot_id: BootId,
    pub request_id: u64,
    pub name: String,
    pub is_forced: bool,
    /// `None` only in log entries of format 2.
    pub instance: Option<GatewayInstance>,
    pub lock_token: Option<u64>,
}

impl VolumeRecord {
    pub(super) fn is_handoff_destination(&self, gateway_id: GatewayId) -> bool {
        self.handoff_gateway.as_deref().map(GatewayId::from_name) == Some(gateway_id)
    }

    /// Whether a handoff is pending although its source has no attachment, and so no guest that could migrate.
    fn is_handoff_source_detached(&self) -> bool {
        self.handoff_gateway.is_some() && self.config.attachment.is_none()
    }

    /// Returns the destination, if a handoff was pending.
    pub(super) fn cancel_handoff(&mut self) -> Option<String> {
        let gateway = self.handoff_gateway.take()?;
        self.config.standby = None;
        self.cancelled_destination_id = Some(GatewayId::from_name(&gateway));
        Some(gateway)
    }

    /// `is_admitted` says that the operator vouches for the gateway after a controller recovery.
    fn validate_attach(&self, command: &AttachCommand, is_admitted: bool) -> Result<(), AttachError> {
        let AttachCommand { gateway_id, ref name, is_forced, instance, lock_token, .. } = *command;
        if self.import_token.is_some() && self.import_token != lock_token {
            return Err(AttachError::Incomplete { name: name.clone() });
        }
        if is_forced {
            return Ok(());
        }
        if self.fences.may_have_lost_fence(gateway_id) && !is_admitted {
            return Err(AttachError::Fenced { name: name.clone() });
        }
        match self.fences.check_gateway(&self.config, gateway_id, instance) {
            // A fence is against old clients, and none of them has the token of this import.
            Err(AttachError::Fenced { .. }) if self.import_token.is_some() => {}
            result => result?,
        }
        if self.is_held_by_other(gateway_id) && !self.is_handoff_destination(gateway_id) {
            return Err(AttachError::AttachedElsewhere { name: name.clone() });
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(super) fn attach_volume(&mut self, command: &AttachCommand) -> Option<()> {
        let AttachCommand { gateway_id, boot_id, request_id, ref name, is_forced, instance, .. } = *command;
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
        let error = record.validate_attach(command, self.state.is_gateway_admitted(gateway_id)).err();
        let is_granted = error.is_none();
        let refusal = Err(error.unwrap_or(AttachError::AttachedElsewhere { name: name.to_owned() }));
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
        let is_standby = record.is_handoff_destination(gateway_id);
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
        if let Some(instance) = instance {
            self.state.has_fences = true;
            if record.fences.has_format_2_attachment(&record.config, gateway_id) {
                let writers = vec![crate::protocol::Writer::UNRECORDED];
                record.config.writer.get_or_insert(WriterRecord { writers, boot_id: BootId::default() });
            }
            if record.import_token.is_none() {
                record.fences.lift_fence(gateway_id);
            }
            record.fences.record_attachment(&record.config, gateway_id, instance);
        }
        record.cancelled_destination_id.take_if(|destination_id| *destination_id == gateway_id);
        record.registry.is_unwritten_by_import = false;
        if is_standby {
            record.config.standby = granted;
        } else {
            if record.is_held_by_other(gateway_id) {
                record.revoke_gateways(Some(gateway_id));
            }
            record.config.attachment = granted;
        }
        let detail = format!("generation={} is_forced={is_forced} is_standby={is_standby}", attachment.generation);
        self.log_gateway_event(EventKind::Attached, name, gateway_id, &detail);
        self.publish_with_fences(record);
        self.applied.attach_result = Some(Ok(self.state.volumes[&volume_id].config.clone()));
        Some(())
    }

    pub(super) fn take_over_volume(
        &mut self,
        volume_id: VolumeId,
        standby_generation: AttachmentGeneration,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        record.config.standby.filter(|standby| standby.generation == standby_generation)?;
        self.promote_standby(&mut record)?;
        self.publish_with_fences(record)
    }

    /// Keeps `config.attachment` the holder whenever any gateway is attached: a standby exists only beside its source's
    /// attachment, and a handoff without a standby only beside that attachment or a reservation.
    pub(super) fn resolve_handoff(&mut self, record: &mut VolumeRecord) {
        record.config.standby_writer.take_if(|_| record.config.standby.is_none());
        // Log entries of format 2 precede `has_fences`, and their replay must allocate the same IDs as before.
        if !self.state.has_fences || !record.is_handoff_source_detached() {
            return;
        }
        if record.config.standby.is_some() {
            self.promote_standby(record);
        } else if record.reserved_gateway.is_none()
            && let Some(gateway) = record.cancel_handoff()
        {
            let detail = format!("cancelled for gateway={gateway}, because the source has detached");
            self.log_event(EventKind::Handoff, Some(&record.config.name), None, detail);
        }
    }

    /// Also resolves the handoffs of a state of format 2.
    pub(super) fn enable_fences(&mut self) -> Option<()> {
        (!std::mem::replace(&mut self.state.has_fences, true)).then_some(())?;
        let records = self.state.volumes.values().filter(|record| record.is_handoff_source_detached());
        Vec::from_iter(records.cloned()).into_iter().try_for_each(|record| self.publish_volume(record))
    }

    /// The standby gets a generation above the source's, however often the source has attached since.
    fn promote_standby(&mut self, record: &mut VolumeRecord) -> Option<()> {
        let standby = record.config.standby?;
        let gateway = record.handoff_gateway.take()?;
        let generation = AttachmentGeneration(self.allocate_id());
        record.config.attachment = Some(Attachment { generation, ..standby });
        record.config.writer = record.config.standby_writer.take();
        record.config.standby = None;
        record.config.takeover = Some(Takeover { standby_generation: standby.generation, generation });
        for request in record.attach_requests.iter_mut().filter(|request| request.granted == Some(standby)) {
            request.granted = record.config.attachment;
        }
        let detail = format!("took over with generation={generation}");
        record.reserved_gateway = record.reserved_gateway.take().and(Some(gateway));
        self.log_gateway_event(EventKind::Handoff, &record.config.name, standby.gateway_id, &detail);
        Some(())
    }

    pub(super) fn record_writer(
        &mut self,
        volume_id: VolumeId,
        generation: AttachmentGeneration,
        writer: Option<WriterRecord>,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        let config = &mut record.config;
        let attachment = config.iter_attachments().find(|attachment| attachment.generation == generation)?;
        let slot = if config.standby == Some(attachment) { &mut config.standby_writer } else { &mut config.writer };
        (*slot != writer).then(|| *slot = writer)?;
        self.publish_volume(record)
    }

    /// The caller must publish the record.
    pub(super) fn end_attachment(
        &mut self,
        volume_id: VolumeId,
        generation: AttachmentGeneration,
    ) -> Option<VolumeRecord> {
        let mut record = self.copy_volume(volume_id)?;
        let attachment = record.config.iter_attachments().find(|attachment| attachment.generation == generation)?;
        if record.config.standby == Some(attachment) {
            record.config.standby = None;
        } else {
            record.config.attachment = None;
            record.config.writer = None;
        }
        self.log_gateway_event(
            EventKind::Detached,
            &record.config.name,
            attachment.gateway_id,
            &format!("generation={generation}"),
        );
        Some(record)
    }

    fn log_gateway_event(&mut self, kind: EventKind, volume: &str, gateway_id: GatewayId, detail: &str) {
        let gateway = self.state.find_gateway_name(gateway_id).map_or(format!("{:x}", gateway_id.0), str::to_owned);
        let event = self.log_event(kind, Some(volume), None, format!("gateway={gateway} {detail}"));
        event.actor = Some(gateway);
    }
}
