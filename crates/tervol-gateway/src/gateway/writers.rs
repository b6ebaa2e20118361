//! Admits one writer per volume among the clients that share this gateway's attachment.

use tervol_protocol::{AttachError, Attachment, NbdPeer, Timestamp, VolumeConfig, VolumeId, Writer, WriterRecord};

use super::GatewayCore;
use crate::attachment::{AttachedVolume, ClientPeer};
use crate::writer_replay::AttachmentWriters;
use crate::{ClientId, ControlError};

/// Returns the writers for `client.peer` and `client.worker`.
fn build_writers(volume: &AttachedVolume, client: ClientPeer) -> (Writer, Option<Writer>) {
    let build_writer = |peer| Writer { peer, lock_token: volume.lock_token };
    (build_writer(client.peer), client.worker.map(build_writer))
}

impl GatewayCore {
    /// Returns whether the attached client may write until it is released. `client` is `None` if it only wants to read.
    pub(crate) fn admit_client(
        &mut self,
        client_id: ClientId,
        client: Option<ClientPeer>,
    ) -> Result<bool, ControlError> {
        // The requests of a client whose attachment has ended fail anyway.
        let Some(volume) = self.find_client_volume(client_id) else { return Ok(client.is_some()) };
        let lock_token = volume.lock_token;
        let is_remote = matches!(client, Some(ClientPeer { peer: NbdPeer::Host(_), .. }));
        let has_other_token =
            |writer: &Writer| writer.lock_token != lock_token && !(is_remote && *writer == Writer::UNRECORDED);
        if let Some(writer) = volume.write_access.iter_absent_writers().find(has_other_token) {
            return Err(ControlError::AbsentWriter { name: volume.config.name.clone(), peer: writer.peer });
        }
        let Some(client) = client else { return Ok(false) };
        let (writer, worker) = build_writers(volume, client);
        worker.into_iter().chain([writer]).for_each(|writer| volume.write_access.upgrade_record(writer));
        let peer = writer.peer;
        // A standby cannot lock out the clients of its source. A guest over TLS has a token too, but must be able to migrate.
        if lock_token.is_some() && !volume.is_holder() && !matches!(peer, NbdPeer::Host(_)) {
            return Err(AttachError::AttachedElsewhere { name: volume.config.name.clone() }.into());
        }
        let conflicting_writer =
            volume.write_access.find_conflicting_writer(writer, worker, volume.config.is_multi_writer);
        if let Some(writer) = conflicting_writer {
            if volume.write_access.iter_absent_writers().all(|absent| absent != writer) {
                tracing::warn!(volume = volume.config.name, %peer, writer = %writer.peer, "the connection is read-only: the volume has a writer");
                return Ok(false);
            }
            // The client may be that writer, and QEMU can accept a read-only export for good.
            if matches!(writer.peer, NbdPeer::Unknown | NbdPeer::UnidentifiedProcess { .. }) {
                return Err(ControlError::UnidentifiedWriter { name: volume.config.name.clone() });
            }
            let error = ControlError::AbsentWriter { name: volume.config.name.clone(), peer: writer.peer };
            tracing::warn!(volume = volume.config.name, %peer, %error, "the connection is read-only: the volume has a writer");
            return Ok(false);
        }
        // The guest may have migrated and only read since.
        let standby_writer = volume.config.standby_writer.iter().flat_map(WriterRecord::iter_peers).next();
        if let Some(standby_writer) = standby_writer.filter(|_| volume.is_holder() && !volume.config.is_multi_writer) {
            if !volume.write_access.may_be_listed_writer(writer, worker) {
                tracing::warn!(volume = volume.config.name, %peer, %standby_writer, "the connection is read-only: the destination of the handoff has a writer");
                return Ok(false);
            }
            // Any process with the absent writer's name and address equals it.
            if is_remote {
                return Err(ControlError::StandbyWriter { peer });
            }
        }
        self.add_writer(client_id, client);
        Ok(true)
    }

    pub(crate) fn add_writer(&mut self, client_id: ClientId, client: ClientPeer) {
        let Some(volume) = self.find_client_volume(client_id) else { return };
        let (writer, worker) = build_writers(volume, client);
        volume.write_access.add_client(client_id, writer, worker);
        self.deadline = Timestamp::default();
    }

    /// Returns whether the client may write, and replaces no lost connection at its next request.
    pub(crate) fn is_established_writer(&self, client_id: ClientId) -> bool {
        let volume = self.clients.get(&client_id).and_then(|result| self.volumes.get(result.as_ref().ok()?));
        volume.is_some_and(|volume| {
            volume.write_access.find_writer(client_id).is_some() && !volume.write_access.is_returning(client_id)
        })
    }

    /// A writer that is only cut off reconnects later and resends its writes. So it keeps the attachment and its right to
    /// write until it does, or until the gateway is fenced.
    pub(crate) fn mark_client_unreachable(&mut self, client_id: ClientId) {
        let Some(volume) = self.find_client_volume(client_id) else { return };
        let Some(Writer { peer, .. }) = volume.write_access.mark_client_absent(client_id) else { return };
        tracing::warn!(volume = volume.config.name, %peer, "the writer is unreachable; if it is gone, run `volume detach --force`");
    }

    /// Returns the writers that have yet to reconnect.
    pub(crate) fn list_absent_writers(&self) -> Vec<Writer> {
        self.volumes.values().flat_map(|volume| volume.write_access.iter_absent_writers()).collect()
    }

    /// `writer` must be unable to reconnect.
    pub(crate) fn remove_absent_writer(&mut self, writer: Writer) {
        self.volumes.values_mut().for_each(|volume| volume.write_access.remove_absent_writer(writer));
        self.outputs.have_writers_changed = true;
        self.deadline = Timestamp::default();
    }

    /// Returns whether a volume may have lost a writer since the last call.
    pub(crate) fn take_writer_change(&mut self) -> bool {
        std::mem::take(&mut self.outputs.have_writers_changed)
    }

    pub(crate) fn iter_attachment_writers(&self) -> impl Iterator<Item = AttachmentWriters> {
        let detaches = self.control_requests.list_detaches().into_iter().filter_map(|detach| {
            Some(AttachmentWriters {
                cluster_id: self.control_requests.get_cluster_id()?,
                volume_id: detach.volume_id,
                attachment: Attachment { gateway_id: self.gateway_id, generation: detach.generation },
                record: Some(WriterRecord { writers: Vec::new(), boot_id: self.boot_id }),
            })
        });
        detaches.chain(self.volumes.values().map(|volume| AttachmentWriters {
            cluster_id: volume.config.cluster_id,
            volume_id: volume.config.volume_id,
            attachment: Attachment { gateway_id: self.gateway_id, generation: volume.get_generation() },
            record: volume.write_access.build_connection_record(self.boot_id),
        }))
    }

    /// While `is_paused`, clients wait for new attachments as if no controller answered.
    pub(crate) fn set_attaches_paused(&mut self, is_paused: bool) {
        self.control_requests.are_attaches_paused = is_paused;
        self.deadline = Timestamp::default();
    }

    /// Returns false while the client may write and the controllers' record lacks it.
    pub(crate) fn is_writer_recorded(&mut self, client_id: ClientId) -> bool {
        let gateway_id = self.gateway_id;
        let Some(volume) = self.find_client_volume(client_id) else { return true };
        let Some(writer) = volume.write_access.find_writer(client_id) else { return true };
        volume.config.find_writer_record(gateway_id).is_some_and(|record| record.writers.contains(&writer))
    }

    /// Returns whether only a client of version 0.1.0, which may yet reconnect, competes for the right to write to `name`.
    pub(crate) fn is_unrecorded_writer_awaited(&self, name: &str) -> bool {
        self.volumes.values().filter(|volume| volume.config.name == name).any(|volume| {
            let is_exclusive = volume.lock_token.is_none() && !volume.config.is_multi_writer;
            is_exclusive && volume.write_access.list_writers() == [Writer::UNRECORDED]
        })
    }

    /// Returns the writers that a new attachment with `config` takes over from the one that it replaces.
    pub(super) fn list_inherited_writers(
        &self,
        config: &VolumeConfig,
        passed_writers: &[(VolumeId, Writer)],
    ) -> Vec<Writer> {
        let volume = self.volumes.get(&config.volume_id);
        let passed_writers = passed_writers.iter().filter(|(id, _)| *id == config.volume_id).map(|(_, writer)| *writer);
        let absent_writers = volume.into_iter().flat_map(|volume| volume.write_access.iter_absent_writers());
        // A record of this process may list a writer that has closed its connections, if the new attachment has preceded the detach.
        let record = config.find_writer_record(self.gateway_id);
        let record = record.filter(|record| volume.is_none() && record.boot_id != self.boot_id);
        let writers = Vec::from_iter(passed_writers.chain(absent_writers));
        record.filter(|_| writers.is_empty()).map_or(writers, |record| record.writers.clone())
    }

    pub(crate) fn find_client_volume(&mut self, client_id: ClientId) -> Option<&mut AttachedVolume> {
        self.volumes.get_mut(self.clients.get(&client_id)?.as_ref().ok()?)
    }
}
