//! The clients that have joined an attachment, until each is refused or admitted for reading or writing.

use tervol_protocol::{AttachError, AttachmentToken, ControlRequest, ExportMode, Revision, Timestamp, WriterConflict};

use super::AttachedVolume;
use super::write_access::WriteClaim;
use crate::control_requests::WaitingClient;
use crate::outputs::Outputs;
use crate::{ClientHistory, ClientId, ControlError, GuestEvent, OpenedExport};

/// The driver's check of whether the disconnected processes have exited.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeState {
    NotStarted,
    Running,
    Finished,
}

enum Decision {
    Wait,
    Probe,
    /// A controller must report the revision of the config.
    Confirm,
    ReadOnly,
    /// The client may write once the controllers have committed the claim.
    Write(WriteClaim),
}

impl AttachedVolume {
    /// [`Self::admit_clients`] answers the client.
    pub fn add_waiting_client(&mut self, client: WaitingClient) {
        if let Some(claim) = WriteClaim::from_request(&client.request) {
            self.write_access.refresh_process_ids(claim);
        }
        self.client_count += 1;
        self.waiting_clients.push((client, ProbeState::NotStarted));
    }

    pub fn drain_waiting_clients(&mut self) -> impl Iterator<Item = WaitingClient> {
        self.waiting_clients.drain(..).map(|(client, _)| client)
    }

    pub fn finish_probe(&mut self, client_id: ClientId) {
        for (_, state) in self.waiting_clients.iter_mut().filter(|(client, _)| client.client_id == client_id) {
            *state = ProbeState::Finished;
        }
    }

    pub fn confirm_revision(&mut self, client_id: ClientId, revision: Revision) {
        for (client, _) in self.waiting_clients.iter_mut().filter(|(client, _)| client.client_id == client_id) {
            client.confirmed_revision = Some(revision);
        }
    }

    /// `claim` has no conflict with the present writers.
    fn decide_write_access(
        &self,
        client: &WaitingClient,
        claim: WriteClaim,
        pending_claims: &[WriteClaim],
    ) -> Result<Decision, ControlError> {
        let (config, request) = (&self.config, &client.request);
        let record = config.get_writer_record(!self.is_holder());
        // An incomplete volume admits only the lock token of its current import, which no earlier write has had.
        if ClientHistory::is_enforced_for(&request.name)
            && !(config.has_unfinished_import && request.name.find_lock_token().is_some())
            && !claim.iter_processes().any(|process| record.has_process(process))
            && client.history.is_superseded(config, record)
        {
            if request.name.find_lock_token().is_some() {
                return Err(ControlError::WriterSuperseded { name: config.name.to_string() });
            }
            tracing::warn!(
                volume = config.name.as_str(),
                peer = %request.peer,
                "the connection is read-only: its process may resend writes that precede another writer or a rollback. Restart it, or use a token"
            );
            return Ok(Decision::ReadOnly);
        }
        let Some(token_client) = claim.find_token_client() else { return Ok(Decision::Write(claim)) };
        let name = config.name.to_string();
        if self.write_access.is_token_spent(record, pending_claims) {
            return Err(ControlError::TokenSpent { name });
        }
        let has_other_client = client.history.has_other_token_client
            || self.write_access.find_token_client(record, pending_claims).is_some_and(|bound| bound != token_client);
        match client.confirmed_revision {
            _ if config.is_multi_writer || !has_other_client => Ok(Decision::Write(claim)),
            // The gateway may have missed `multi-writer on`.
            None => Ok(Decision::Confirm),
            Some(revision) if revision > config.revision => Ok(Decision::Wait),
            Some(_) => Err(ControlError::TokenBound { name }),
        }
    }

    fn decide_admission(
        &self,
        client @ WaitingClient { request, .. }: &WaitingClient,
        probe_state: ProbeState,
        pending_claims: &[WriteClaim],
    ) -> Result<Decision, ControlError> {
        let config = &self.config;
        let name = config.name.to_string();
        let token = request.name.find_token();
        let is_locking = request.name.find_lock_token().is_some();
        // The token's volume has lost its name, and with it the token.
        let is_of_other_volume =
            |token: AttachmentToken| token.cluster_id == config.cluster_id && token.volume_id != config.volume_id;
        if token.is_some_and(|token| is_of_other_volume(token) || config.has_token_ended(token)) {
            return Err(AttachError::TokenEndConfirmed { name }.into());
        }
        if token.is_some() && token == self.replaced_token {
            return Err(AttachError::TokenEnded { name }.into());
        }
        if !request.name.matches_ids(config, token.map_or(self.get_generation().0, |token| token.revision.0)) {
            return Err(ControlError::OtherIds { name: request.name.clone() });
        }
        if client.history.is_volume_replaced(config.into()) {
            return Err(ControlError::from_replacement(&request.name, config.into(), request.peer));
        }
        if token.is_some_and(|token| token.revision > config.revision) {
            return Ok(Decision::Wait);
        }
        let issued = config.get_writer_record(!self.is_holder()).token;
        if request.name.ids.is_none()
            && !request.name.is_read_only()
            && issued.is_some_and(|issued| issued.is_plain_name_fenced)
        {
            return Err(AttachError::Fenced { name }.into());
        }
        // A standby cannot exclude the clients of its source.
        if is_locking && !self.is_holder() {
            return Err(AttachError::AttachedElsewhere { name }.into());
        }
        let claim = WriteClaim::from_request(request);
        let Some(checked_claim) = claim.or(is_locking.then_some(WriteClaim::Lock)) else {
            if request.name.mode != ExportMode::ReadOnly {
                tracing::warn!(
                    volume = name,
                    "the connection is read-only: a client over TLS or outside the gateway's PID namespace needs a token to write"
                );
            }
            return Ok(Decision::ReadOnly);
        };
        let has_disconnected_process = !self.write_access.get_disconnected_processes().is_empty();
        match self.write_access.check_claim(config, !self.is_holder(), pending_claims, checked_claim, is_locking) {
            Ok(()) => {
                claim.map_or(Ok(Decision::ReadOnly), |claim| self.decide_write_access(client, claim, pending_claims))
            }
            Err(WriterConflict::OtherProcess(_)) if has_disconnected_process && probe_state != ProbeState::Finished => {
                Ok(Decision::Probe)
            }
            Err(WriterConflict::TokenEnded) => Err(AttachError::TokenEnded { name }.into()),
            // QEMU can accept a read-only export for good, so a client that has asked for the right to write gets none.
            Err(conflict) if token.is_some() || is_locking => Err(ControlError::OtherWriter { name, conflict }),
            Err(conflict) => {
                tracing::warn!(volume = name, peer = %request.peer, %conflict, "the connection is read-only");
                Ok(Decision::ReadOnly)
            }
        }
    }

    /// Answers the waiting clients that can be answered, and sends the controllers any change of the writers. Returns the clients
    /// that the caller must end. Must precede [`Self::send_due_requests`].
    pub fn admit_clients(&mut self, now: Timestamp, outputs: &mut Outputs) -> EndedClients {
        let timeout_error = ControlError::ControllerUnavailable { timeout: self.timeouts.control_timeout };
        // `Ok` says whether the client is read-only.
        let mut results = Vec::new();
        let (mut claiming_clients, mut claims) = (Vec::new(), Vec::new());
        for (client, probe_state) in std::mem::take(&mut self.waiting_clients) {
            let client_id = client.client_id;
            match self.decide_admission(&client, probe_state, &claims) {
                Err(error) => results.push((client_id, Err(error))),
                Ok(Decision::ReadOnly) => results.push((client_id, Ok(true))),
                Ok(_) if now >= client.deadline => results.push((client_id, Err(timeout_error.clone()))),
                Ok(Decision::Wait) => {
                    self.is_config_stale = true;
                    self.waiting_clients.push((client, probe_state));
                }
                Ok(Decision::Confirm) => {
                    if probe_state == ProbeState::NotStarted || now >= self.next_tick {
                        let name = Some(self.config.name.to_string());
                        outputs.send_control(ControlRequest::ListVolumes { request_id: client_id.0, name });
                    }
                    self.waiting_clients.push((client, ProbeState::Finished));
                }
                Ok(Decision::Probe) => {
                    if probe_state == ProbeState::NotStarted {
                        let processes = self.write_access.get_disconnected_processes().iter().copied().collect();
                        outputs.events.push_back(GuestEvent::ProbeRequested { client_id, processes });
                    }
                    self.waiting_clients.push((client, ProbeState::Running));
                }
                Ok(Decision::Write(claim)) => {
                    claiming_clients.push((client, probe_state));
                    claims.push(claim);
                }
            }
        }

        let mut ended = EndedClients::default();
        let record = self.config.get_writer_record(!self.is_holder());
        let is_multi_writer = self.config.is_multi_writer;
        // The source may have a later writer than this config shows, which supersedes a process with a lost connection.
        let source_revision = (!self.is_holder()).then(|| self.config.writer.first_revision.unwrap_or_default());
        let has_update_changed = self.write_access.revise_update(record, &claims, source_revision, is_multi_writer);
        for ((client, probe_state), claim) in claiming_clients.into_iter().zip(claims) {
            let client_id = client.client_id;
            if !self.write_access.is_committed(record, claim) {
                self.waiting_clients.push((client, probe_state));
            } else if self.write_access.is_superseded(claim) {
                results
                    .push((client_id, Err(ControlError::ConnectionSuperseded { name: self.config.name.to_string() })));
            } else {
                let superseded_ids = self.write_access.add_writer(client_id, claim);
                self.write_access.token_access.record_admission(record, &superseded_ids, is_multi_writer);
                ended.superseded_ids.extend(superseded_ids);
                results.push((client_id, Ok(false)));
            }
        }
        // The detach of an unused volume removes its processes.
        let is_update_due = (has_update_changed || now >= self.next_tick) && !self.is_unused();
        if let Some(update) = self.write_access.find_uncommitted_update(record).filter(|_| is_update_due) {
            let (volume_id, generation) = (self.config.volume_id, self.get_generation());
            outputs.send_control(ControlRequest::UpdateWriter { volume_id, generation, update: update.clone() });
        }
        for (client_id, result) in results {
            ended.refused_ids.extend(result.is_err().then_some(client_id));
            let result = result.map(|is_read_only| OpenedExport { size_bytes: self.config.size_bytes, is_read_only });
            outputs.events.push_back(GuestEvent::Attached { client_id, result });
        }
        ended
    }
}

#[derive(Default)]
pub(crate) struct EndedClients {
    pub refused_ids: Vec<ClientId>,
    /// Connections over TLS that a later connection has replaced.
    pub superseded_ids: Vec<ClientId>,
}
