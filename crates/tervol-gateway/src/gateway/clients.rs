//! Opens and ends the clients of volumes.

use tervol_protocol::{ExportIds, ExportMode, ExportName, IssuedToken, ProcessId, Timestamp};

use super::GatewayCore;
use crate::attachment::{AttachedVolume, WriteClaim};
use crate::control_requests::WaitingClient;
use crate::{ClientHistory, ClientId, ClientProcess, ControlError, ExportRequest, GuestEvent, IoError, WriterStamp};

impl GatewayCore {
    /// Joins this gateway's attachment of the volume, or requests one. A snapshot needs none. Answered by
    /// [`GuestEvent::Attached`], possibly after a [`GuestEvent::ProbeRequested`].
    pub fn open_export(&mut self, now: Timestamp, request: ExportRequest) -> ClientId {
        self.reopen_export(now, request, ClientHistory::default())
    }

    /// Like [`Self::open_export`], for a client that may be reconnecting to a volume.
    pub fn reopen_export(&mut self, now: Timestamp, mut request: ExportRequest, history: ClientHistory) -> ClientId {
        let client_id = ClientId(self.common.allocate_id());
        if request.name.is_snapshot() {
            self.readers.open_snapshot(now, client_id, request.name, &mut self.outputs);
            return client_id;
        }
        // The IDs are checked only after the attach, which must not fence a guest for a client that is then refused.
        request.is_forced &=
            request.name.ids.is_none() && request.name.find_lock_token().is_none() && !request.name.is_read_only();
        // A process that resends writes may be superseded.
        request.is_forced &= history.lost_connections.iter().all(|lost| lost.writer_stamp.is_none());
        let deadline = now + self.timeouts.control_timeout;
        let client = WaitingClient { client_id, request, history, deadline, confirmed_revision: None };
        self.join_attachment(now, client_id.0, client);
        client_id
    }

    /// `request_id` is used if the client needs a new attachment.
    pub(super) fn join_attachment(&mut self, now: Timestamp, request_id: u64, client: WaitingClient) {
        self.deadline = now;
        let client_id = client.client_id;
        let (name, lock_token) = (&client.request.name.volume, client.request.name.find_lock_token());
        if let Err(error) = self.check_lock(name, lock_token) {
            return self.outputs.events.push_back(GuestEvent::Attached { client_id, result: Err(error) });
        }
        // Its answer ends the present attachment.
        let has_pending_attach = self.control_requests.has_pending_attach(name);
        match self.volumes.values_mut().find(|volume| volume.config.name == *name) {
            // The controller admits each lock token separately, because it refuses all but one while a volume is incomplete.
            Some(volume) if volume.lock_token == lock_token && !has_pending_attach => {
                self.clients.insert(client_id, Ok(volume.config.volume_id));
                volume.add_waiting_client(client);
            }
            volume => {
                let released = volume.filter(|volume| !volume.may_have_writing_process());
                let generation = released.map(|volume| volume.get_generation());
                self.control_requests.start_attach(now, request_id, client, generation, &mut self.outputs);
            }
        }
    }

    fn check_lock(&self, name: &str, lock_token: Option<u64>) -> Result<(), ControlError> {
        let volumes =
            self.volumes.values().filter(|volume| volume.config.name == name && volume.has_clients_or_requests());
        let pending_token = self.control_requests.find_pending_lock(name);
        let mut tokens = volumes.map(|volume| volume.lock_token).chain(pending_token);
        match tokens.find(|other| *other != lock_token) {
            None => Ok(()),
            Some(None) => Err(ControlError::InUse { name: name.to_owned() }),
            Some(Some(_)) => Err(ControlError::Locked { name: name.to_owned() }),
        }
    }

    /// Ends a client, attached or still waiting. Its mutations continue. The volume is detached once it has neither
    /// clients nor requests.
    pub fn release_client(&mut self, client_id: ClientId) {
        match self.clients.remove(&client_id) {
            Some(Ok(volume_id)) => {
                self.volumes.get_mut(&volume_id).expect("a client's volume is attached").release_client(client_id);
                self.deadline = Timestamp::default();
            }
            Some(Err(_)) => {
                self.volumes.values_mut().for_each(|volume| volume.write_access.token_access.remove_client(client_id));
                self.deadline = Timestamp::default();
            }
            None => {
                self.readers.release_client(client_id, &mut self.outputs);
                self.control_requests.release_client(client_id);
            }
        }
    }

    /// Must precede [`Self::release_client`] if the gateway, not the client, closes the connection.
    pub fn mark_connection_lost(&mut self, client_id: ClientId) {
        if let Some(volume) = self.find_client_volume(client_id) {
            return volume.write_access.mark_connection_lost(client_id);
        }
        self.volumes.values_mut().for_each(|volume| volume.write_access.token_access.mark_connection_lost(client_id));
    }

    pub(crate) fn has_other_clients(&mut self, client_id: ClientId) -> bool {
        self.find_client_volume(client_id).is_some_and(|volume| volume.client_count > 1)
    }

    /// For a client with revoked credentials. Mutations that wait for an unanswered one need a later call.
    pub fn drop_unsent_mutations(&mut self, now: Timestamp, client_id: ClientId) {
        self.volumes.values_mut().for_each(|volume| volume.drop_unsent_mutations(now, client_id, &mut self.outputs));
        self.deadline = now;
    }

    /// Returns false once the client is released, and all its mutations have finished.
    pub fn may_client_write(&self, client_id: ClientId) -> bool {
        self.clients.contains_key(&client_id) || self.volumes.values().any(|volume| volume.has_mutations(client_id))
    }

    /// Returns the token of a client that may write with it.
    pub(crate) fn find_issued_token(&self, client_id: ClientId) -> Option<IssuedToken> {
        let volume = &self.volumes[self.clients.get(&client_id)?.as_ref().ok()?];
        volume.write_access.find_claim(client_id)?.find_token_client()?;
        volume.config.get_writer_record(!volume.is_holder()).token
    }

    /// Returns `None` unless the client may write.
    pub fn find_writer_stamp(&self, client_id: ClientId) -> Option<WriterStamp> {
        let volume = &self.volumes[self.clients.get(&client_id)?.as_ref().ok()?];
        volume.write_access.find_claim(client_id)?;
        Some(WriterStamp(volume.config.get_writer_record(!volume.is_holder()).first_revision))
    }

    /// Returns the volume's plain name, with any lock token, and the client's process, if that writes without a token.
    pub(crate) fn find_plain_writer(&self, client_id: ClientId) -> Option<(ExportName, ClientProcess)> {
        let volume = &self.volumes[self.clients.get(&client_id)?.as_ref().ok()?];
        let WriteClaim::Process(process) = volume.write_access.find_claim(client_id)? else { return None };
        let mode = volume.lock_token.map_or(ExportMode::Plain, ExportMode::Lock);
        Some((ExportName::new(&volume.config.name, mode), process))
    }

    pub(crate) fn is_client_fenced(&self, client_id: ClientId) -> bool {
        self.clients.get(&client_id) == Some(&Err(IoError::Fenced))
    }

    /// Returns the processes that keep the right to write to some volume until they exit.
    pub fn list_disconnected_processes(&self) -> Vec<ProcessId> {
        self.volumes.values().flat_map(|volume| volume.write_access.get_disconnected_processes()).copied().collect()
    }

    /// The driver must have proved the exit of each of `processes`.
    pub fn remove_exited_processes(&mut self, processes: &[ProcessId]) {
        self.volumes.values_mut().for_each(|volume| volume.write_access.remove_exited_processes(processes));
        self.deadline = Timestamp::default();
    }

    /// Answers [`GuestEvent::ProbeRequested`].
    pub fn finish_probe(&mut self, client_id: ClientId, exited_processes: &[ProcessId]) {
        self.remove_exited_processes(exited_processes);
        if let Some(volume) = self.find_client_volume(client_id) {
            volume.finish_probe(client_id);
        }
    }

    /// Returns the IDs of the client's cluster, volume and any snapshot, or `None` if its export has ended.
    pub(crate) fn find_export_ids(&self, client_id: ClientId) -> Option<ExportIds> {
        let (config, instance_id) = match self.readers.find_reader(client_id) {
            Some(reader) => (&reader.listing.config, Some(reader.snapshot.id.0)),
            None => (&self.volumes[self.clients.get(&client_id)?.as_ref().ok()?].config, None),
        };
        Some(ExportIds { cluster_id: config.cluster_id, volume_id: config.volume_id, instance_id })
    }

    pub(super) fn find_client_volume(&mut self, client_id: ClientId) -> Option<&mut AttachedVolume> {
        self.volumes.get_mut(self.clients.get(&client_id)?.as_ref().ok()?)
    }
}
