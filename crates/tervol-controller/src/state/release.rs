//! A restarted gateway's release of the attachments that its earlier process has left.

use tervol_protocol::{GatewayId, GatewayInstance, RecordedAttachment, Release};

use super::{Transaction, VolumeRecord};

impl VolumeRecord {
    /// A process may release only an attachment that it could also take over.
    pub(crate) fn find_releasable_attachment(
        &self,
        gateway_id: GatewayId,
        instance: GatewayInstance,
    ) -> Option<RecordedAttachment> {
        let config = &self.config;
        let attachment = config.iter_attachments().find(|attachment| attachment.gateway_id == gateway_id)?;
        let writer = config.get_writer_record(config.standby == Some(attachment));
        (writer.is_token_required() || !self.fences.is_fenced(gateway_id)).then_some(())?;
        self.fences.check_instance(config, gateway_id, instance).ok()?;
        let processes = writer.processes.clone();
        Some(RecordedAttachment { volume_id: config.volume_id, generation: attachment.generation, processes })
    }
}

impl Transaction<'_> {
    pub(super) fn release_attachment(&mut self, gateway_id: GatewayId, release: &Release) -> Option<()> {
        let Release { volume_id, generation, instance, ref exited_processes } = *release;
        let attachment = self.state.volumes.get(&volume_id)?.find_releasable_attachment(gateway_id, instance)?;
        (attachment.generation == generation && attachment.processes == *exited_processes).then_some(())?;
        let sequence = self.state.event_log.get_next_sequence();
        let mut record = self.end_attachment(volume_id, generation)?;
        for event in self.state.event_log.iter_mut_from(sequence) {
            event.detail += ": the gateway restarted, and no running process has the right to write";
        }
        // The writer only seems to have exited if the sender is a clone of its machine. So another kernel boot is fenced.
        record.fences.record_attachment(
            &self.state.volumes[&volume_id].config,
            gateway_id,
            instance,
            self.state.cluster_version,
        );
        self.publish_volume(record)
    }
}
