//! Applies what the controller sends: configs, deletions and the answers to requests.

use tervol_protocol::{AttachError, Attachment, ControlCommand, Timestamp, VolumeConfig};

use super::GatewayCore;
use crate::attachment::AttachedVolume;
use crate::control_requests::{Detach, PendingAttach};
use crate::{ClientId, GuestEvent, IoError, QueryId};

impl GatewayCore {
    /// Returns the cluster of all attached volumes and open snapshots.
    pub(crate) fn find_cluster_id(&self) -> Option<tervol_protocol::ClusterId> {
        self.volumes.values().next().map(|volume| volume.config.cluster_id).or_else(|| self.readers.find_cluster_id())
    }

    pub(super) fn handle_command(&mut self, now: Timestamp, command: ControlCommand) {
        self.deadline = now;
        // Another cluster uses the same volume IDs for other volumes.
        let own_cluster_id = self.find_cluster_id();
        let cluster_id = match &command {
            ControlCommand::AttachResult { result: Ok(config), .. } => Some(config.cluster_id),
            command => command.find_cluster_id(),
        };
        if own_cluster_id.zip(cluster_id).is_some_and(|(own, other)| own != other) {
            return;
        }
        self.readers.handle_volume_change(&command);
        match command {
            ControlCommand::Volume(config) => self.handle_config(now, config),
            ControlCommand::VolumeDeleted { cluster_id, volume_id, .. } => {
                self.control_requests.finish_detach_if(cluster_id, volume_id, |_| true);
                self.end_attachment(now, volume_id, IoError::VolumeDeleted);
            }
            // A deposed leader may not know the grant yet, but its revision then precedes the attachment.
            ControlCommand::NotGranted { cluster_id, volume_id, revision, .. } => {
                self.control_requests.finish_detach_if(cluster_id, volume_id, |detach| revision > detach.revision);
                if self.volumes.get(&volume_id).is_some_and(|volume| revision > volume.config.revision) {
                    self.end_attachment(now, volume_id, IoError::Fenced);
                }
            }
            ControlCommand::SnapshotList { cluster_id, request_id, revision, listing } => {
                self.readers.handle_listing(now, request_id, cluster_id, revision, listing, &mut self.outputs);
            }
            ControlCommand::VolumeList { request_id, volumes } => {
                self.control_requests.extend_attach_deadlines(now, request_id);
                let query_id = QueryId(request_id);
                let volume = self.volumes.values_mut().find(|volume| volume.has_size_query(query_id));
                if let Some((volume, summary)) = volume.zip(volumes.first()) {
                    volume.handle_listed_size(query_id, summary.size_bytes, &mut self.outputs);
                }
                if let [summary] = volumes.as_slice()
                    && let Some(volume) = self.find_client_volume(ClientId(request_id))
                {
                    volume.confirm_revision(ClientId(request_id), summary.revision.unwrap_or_default());
                }
                self.control_requests.finish_query(query_id, volumes, &mut self.outputs);
            }
            ControlCommand::AttachResult { boot_id, request_id, result } if boot_id == self.boot_id => {
                if let Some(attach) = self.control_requests.take_attach(request_id) {
                    self.finish_attach(now, attach, result);
                }
            }
            _ => {}
        }
    }

    fn handle_config(&mut self, now: Timestamp, config: VolumeConfig) {
        let gateway_id = self.gateway_id;
        self.control_requests.update_detach_after_takeover(now, &config);
        self.control_requests.finish_detach_if(config.cluster_id, config.volume_id, |detach| {
            config.revision > detach.revision
                && !config.has_attachment(Attachment { gateway_id, generation: detach.generation })
        });
        let Some(volume) = self.volumes.get_mut(&config.volume_id) else { return };
        volume.is_config_stale &= config.revision < volume.config.revision;
        if config.revision > volume.config.revision {
            let volume_id = config.volume_id;
            let own = Attachment { gateway_id, generation: volume.get_generation() };
            let is_attached = volume.update_config(now, own, config, &mut self.outputs);
            if !is_attached {
                self.end_attachment(now, volume_id, IoError::Fenced);
            }
        }
    }

    /// Processes that the attachment has inherited keep it.
    fn detach_unused_grant(&mut self, now: Timestamp, config: &VolumeConfig) {
        let attachment = config.iter_attachments().find(|attachment| attachment.gateway_id == self.gateway_id);
        let has_no_process = |attachment: &Attachment| {
            config.get_writer_record(config.standby == Some(*attachment)).processes.is_empty()
        };
        if let Some(Attachment { generation, .. }) = attachment.filter(has_no_process) {
            let VolumeConfig { cluster_id, volume_id, revision, .. } = *config;
            self.control_requests.set_cluster_id(cluster_id);
            self.control_requests
                .start_detach(now, Detach { volume_id, name: config.name.to_string(), generation, revision });
        }
    }

    fn finish_attach(&mut self, now: Timestamp, mut attach: PendingAttach, result: Result<VolumeConfig, AttachError>) {
        if attach.has_lock_changed {
            if let Ok(config) = &result {
                self.detach_unused_grant(now, config);
            }
            return self.control_requests.restart_attach(now, self.common.allocate_id(), attach);
        }
        let result = result.and_then(|config| {
            match config.iter_attachments().find(|attachment| attachment.gateway_id == self.gateway_id) {
                Some(attachment) => Ok((config, attachment.generation)),
                _ => Err(AttachError::AttachedElsewhere { name: attach.target.name.clone() }),
            }
        });
        let (config, generation) = match result {
            Ok(attachment) => attachment,
            Err(error) => {
                // The refusal says nothing about the clients with another token, or with none.
                let token = attach.target.token;
                for client in attach.clients.extract_if(.., |client| client.request.name.find_token() == token) {
                    let result = Err(error.clone().into());
                    self.outputs.events.push_back(GuestEvent::Attached { client_id: client.client_id, result });
                }
                if !attach.clients.is_empty() {
                    self.control_requests.restart_attach(now, self.common.allocate_id(), attach);
                }
                return;
            }
        };
        let volume_id = config.volume_id;
        self.end_attachment(now, volume_id, IoError::Fenced);
        self.control_requests.set_cluster_id(config.cluster_id);
        self.control_requests.finish_detach_if(config.cluster_id, volume_id, |_| true);
        self.outputs.counters.attachments += 1;
        let mut volume = AttachedVolume::new(now, config, generation, self.timeouts, &mut self.outputs);
        volume.lock_token = attach.target.lock_token;
        for mut client in attach.clients {
            self.clients.insert(client.client_id, Ok(volume_id));
            client.deadline = now + self.timeouts.control_timeout;
            volume.add_waiting_client(client);
        }
        self.volumes.insert(volume_id, volume);
    }
}
