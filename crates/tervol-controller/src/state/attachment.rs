//! Which gateway may use a volume.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{
    AttachError, Attachment, AttachmentGeneration, AttachmentToken, BootId, GatewayId, GatewayInstance, Takeover,
    VolumeId, WriterUpdate,
};

use super::attachment_state::{AttachmentState, Transition};
use super::{Transaction, VolumeRecord};
use tervol_api::EventKind;

/// Gateway boots per volume whose latest request is remembered.
const REQUEST_HISTORY_CAPACITY: usize = 8;

/// The latest attach request of one gateway boot. A replay of it, or of an earlier one, must not fence the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct AttachRequest {
    #[n(0)]
    pub(super) gateway_id: GatewayId,
    #[n(1)]
    pub(super) boot_id: BootId,
    #[n(2)]
    pub(super) request_id: u64,
    #[n(3)]
    pub(super) granted: Option<Attachment>,
}

/// A gateway's [`tervol_protocol::ControlRequest::Attach`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AttachCommand {
    #[n(0)]
    pub gateway_id: GatewayId,
    #[n(1)]
    pub boot_id: BootId,
    #[n(2)]
    pub request_id: u64,
    #[n(3)]
    pub name: String,
    #[n(4)]
    pub is_forced: bool,
    #[n(5)]
    pub instance: GatewayInstance,
    #[n(6)]
    pub lock_token: Option<u64>,
    #[n(7)]
    pub token: Option<AttachmentToken>,
    #[n(8)]
    pub released_generation: Option<AttachmentGeneration>,
}

impl VolumeRecord {
    /// Returns every gateway that may ever have had an attachment, or `None` if the history is incomplete.
    pub(crate) fn find_past_holders(&self) -> Option<BTreeSet<GatewayId>> {
        let is_complete =
            self.attach_requests.len() < REQUEST_HISTORY_CAPACITY && self.fences.cleared_gateways.is_none();
        is_complete.then(|| self.attach_requests.iter().map(|request| request.gateway_id).collect())
    }

    /// Returns whether the gateway's process `boot_id` has requested the attachment `generation` itself.
    pub(crate) fn is_requested_by(&self, boot_id: BootId, generation: AttachmentGeneration) -> bool {
        let mut requests = self.attach_requests.iter().filter(|request| request.boot_id == boot_id);
        requests.any(|request| request.granted.is_some_and(|granted| granted.generation == generation))
    }

    pub(super) fn is_handoff_destination(&self, gateway_id: GatewayId) -> bool {
        self.find_handoff_gateway().map(GatewayId::from_name) == Some(gateway_id)
    }

    /// Returns the destination, if a handoff was pending.
    pub(super) fn cancel_handoff(&mut self) -> Option<String> {
        let gateway = self.find_handoff_gateway()?.to_owned();
        self.change_attachment(Transition::CancelHandoff);
        self.config.standby_writer = Default::default();
        self.cancelled_destination_id = Some(GatewayId::from_name(&gateway));
        Some(gateway)
    }

    /// Resolves the unused token that a handoff has left without a reservation. Its first use reserves the volume. A process with
    /// the plain name ends it, because it must not keep the volume on this gateway after that guest has stopped.
    fn resolve_handoff_token(&mut self, gateway: Option<&str>) {
        let writer = &self.config.writer;
        let is_destination = writer.token.is_some_and(|issued| Some(issued.gateway_id) == self.handoff_destination_id);
        if !is_destination || self.find_reserved_gateway().is_some() {
            return;
        }
        if writer.is_token_required() {
            self.change_attachment(Transition::SetReservation(gateway));
        } else if writer.has_writer() {
            self.config.writer.token = None;
        }
    }

    /// `is_admitted` says that the operator vouches for the gateway after a controller recovery.
    fn validate_attach(
        &self,
        command: &AttachCommand,
        is_admitted: bool,
        is_corrected: bool,
    ) -> Result<(), AttachError> {
        let AttachCommand { gateway_id, ref name, is_forced, instance, lock_token, token, .. } = *command;
        let writer = self.config.get_writer_record(self.is_handoff_destination(gateway_id));
        let is_own_token = writer.token.is_some_and(|issued| issued.gateway_id == gateway_id);
        if token.is_some_and(|token| !(is_own_token && writer.has_token(token))) {
            return Err(AttachError::TokenEnded { name: name.clone() });
        }
        if self.import_token.is_some() && self.import_token != lock_token {
            return Err(AttachError::Incomplete { name: name.clone() });
        }
        if is_forced && !(is_corrected && self.iter_required_tokens().next().is_some()) {
            return Ok(());
        }
        // A fence is against old clients, and none of them has the current token or the lock token of this import.
        let is_new_client = token.is_some() && writer.is_token_required();
        let is_fenced = self.fences.may_have_lost_fence(gateway_id) && !is_admitted
            || self.fences.is_fenced(gateway_id) && self.import_token.is_none();
        if is_fenced && !is_new_client {
            return Err(AttachError::Fenced { name: name.clone() });
        }
        self.fences.check_instance(&self.config, gateway_id, instance)?;
        if self.is_held_by_other(gateway_id) && !self.is_handoff_destination(gateway_id) {
            return Err(AttachError::AttachedElsewhere { name: name.clone() });
        }
        if lock_token.is_some() && writer.is_token_required() {
            return Err(AttachError::TokenRequired { name: name.clone() });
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
        if self.end_unconfirmed_token(&mut record, gateway_id).is_some() {
            self.publish_volume(record);
            return self.attach_volume(command).or(Some(()));
        }
        let volume_id = record.config.volume_id;
        let is_admitted = self.state.is_gateway_admitted(gateway_id, &record);
        let result = self.state.validate_mirrored_attach(&record, command.lock_token);
        let error =
            result.and(record.validate_attach(command, is_admitted, self.state.has_corrected_transitions())).err();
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
        if record.import_token.is_none() && command.token.is_none() {
            record.fences.lift_fence(gateway_id);
        }
        record.fences.record_attachment(&record.config, gateway_id, instance, self.state.cluster_version);
        // The new attachment inherits the processes of the one that it replaces, unless the gateway has released that one.
        if let Some(generation) = command.released_generation {
            let takeover = record.config.takeover.filter(|takeover| takeover.standby_generation == generation);
            let generation = takeover.map_or(generation, |takeover| takeover.generation);
            record.change_attachment(Transition::Detach(Attachment { gateway_id, generation }));
        }
        record.cancelled_destination_id.take_if(|destination_id| *destination_id == gateway_id);
        record.registry.is_unwritten_by_import = false;
        if !is_standby && record.is_held_by_other(gateway_id) {
            record.revoke_gateways(Some(gateway_id));
        }
        record.change_attachment(Transition::Attach(attachment));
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
        self.complete_handoff(&mut record)?;
        self.publish_with_fences(record)
    }

    /// Completes or cancels a handoff whose source has no guest, unless that source has a reservation and the destination has no client.
    pub(super) fn resolve_handoff(&mut self, record: &mut VolumeRecord) {
        let AttachmentState::Handoff { holder: None, reservation, standby, .. } = record.get_attachment_state() else {
            return;
        };
        // A token's guest may only be reconnecting.
        if record.config.writer.is_token_required() {
            return;
        }
        let has_reconnecting_writer =
            self.state.has_corrected_transitions() && record.config.standby_writer.has_writer();
        if standby.is_some() || has_reconnecting_writer {
            self.complete_handoff(record);
        } else if reservation.is_none()
            && let Some(gateway) = record.cancel_handoff()
        {
            let detail = format!("cancelled for gateway={gateway}, because the source has detached");
            self.log_event(EventKind::Handoff, Some(&record.config.name), None, detail);
        }
    }

    /// Gives the destination the attachment, the reservation and the right to write, which ends the source's token.
    pub(super) fn complete_handoff(&mut self, record: &mut VolumeRecord) -> Option<()> {
        let AttachmentState::Handoff { reservation, destination, standby, .. } = record.get_attachment_state() else {
            return None;
        };
        let gateway_id = GatewayId::from_name(destination);
        let is_reserved = reservation.is_some() || record.config.standby_writer.is_token_required();
        let mut writer = std::mem::take(&mut record.config.standby_writer);
        // An unused token must not keep the volume on this gateway after its guest has stopped. But it may yet get its guest.
        let may_be_used = record.handoff_destination_id.is_some() && !writer.has_writer();
        writer.token.take_if(|_| !is_reserved && !may_be_used);
        // The generation exceeds the source's, however often the source has attached since.
        let holder =
            standby.map(|standby| Attachment { generation: AttachmentGeneration(self.allocate_id()), ..standby });
        record.change_attachment(Transition::CompleteHandoff { holder, is_reserved });
        let config = &mut record.config;
        config.writer = writer;
        let mut detail = "took over".to_owned();
        if let Some((standby, Attachment { generation, .. })) = standby.zip(holder) {
            config.takeover = Some(Takeover { standby_generation: standby.generation, generation });
            for request in record.attach_requests.iter_mut().filter(|request| request.granted == Some(standby)) {
                request.granted = holder;
            }
            detail += &format!(" with generation={generation}");
        }
        self.log_gateway_event(EventKind::Handoff, &config.name, gateway_id, &detail);
        Some(())
    }

    /// After the operator has replaced or ended the writer, the last handoff can be neither completed nor cancelled again.
    pub(super) fn forget_handoff(&self, record: &mut VolumeRecord) {
        if self.state.has_corrected_transitions() && record.find_handoff_gateway().is_none() {
            record.handoff_source_id = None;
            record.handoff_destination_id = None;
            record.cancelled_destination_id = None;
        }
    }

    pub(super) fn update_writer(
        &mut self,
        volume_id: VolumeId,
        generation: AttachmentGeneration,
        update: &WriterUpdate,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        let config = &mut record.config;
        let attachment = config.iter_attachments().find(|attachment| attachment.generation == generation)?;
        config.apply_writer_update(config.standby == Some(attachment), update).then_some(())?;
        record.resolve_handoff_token(self.state.find_gateway_name(attachment.gateway_id));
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
        record.change_attachment(Transition::Detach(attachment));
        self.end_unconfirmed_token(&mut record, attachment.gateway_id);
        self.log_gateway_event(
            EventKind::Detached,
            &record.config.name,
            attachment.gateway_id,
            &format!("generation={generation}"),
        );
        Some(record)
    }

    fn log_gateway_event(&mut self, kind: EventKind, volume: &str, gateway_id: GatewayId, detail: &str) {
        if self.state.find_volume(volume).is_some_and(|record| self.state.is_closed_by_mirror(record.config.volume_id))
        {
            return;
        }
        let gateway = self.state.find_gateway_name(gateway_id).map_or(format!("{:x}", gateway_id.0), str::to_owned);
        let event = self.log_event(kind, Some(volume), None, format!("gateway={gateway} {detail}"));
        event.actor = Some(gateway);
    }
}
