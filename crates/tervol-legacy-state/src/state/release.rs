//! A restarted gateway's release of the attachments that its earlier process has left.

use crate::protocol::{GatewayId, GatewayInstance, RecordedAttachment, Release};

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
        self.fences.check_gateway(config, gateway_id, Some(instance)).ok()?;
        Some(RecordedAttachment {
            volume_id: config.volume_id,
            generation: attachment.generation,
            writers: config.find_writer_record(gateway_id).into_iter().flat_map(|record| record.iter_peers()).collect(),
            is_multi_writer: config.is_multi_writer,
        })
    }
}

impl Transaction<'_> {
    pub(super) fn release_attachment(&mut self, gateway_id: GatewayId, release: &Release) -> Option<()> {
        let Release { volume_id, generation, instance, has_writer_exited } = *release;
        let attachment = self.state.volumes.get(&volume_id)?.find_releasable_attachment(gateway_id, instance)?;
        (attachment.generation == generation).then_some(())?;
        let sequence = self.state.event_log.get_next_sequence();
        let mut record = self.end_attachment(volume_id, generation)?;
        let cause = if has_writer_exited { "its writer has exited" } else { "no client has returned, so it is fenced" };
        for event in self.state.event_log.iter_mut_from(sequence) {
            event.detail += &format!(": the gateway restarted and {cause}");
        }
        // The writer only seems to have exited if the sender is a clone of its machine. So another kernel boot is fenced.
        record.fences.record_attachment(&self.state.volumes[&volume_id].config, gateway_id, instance);
        if has_writer_exited { self.publish_volume(record) } else { self.publish_with_fences(record) }
    }
}
