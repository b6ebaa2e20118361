//! Decides which clients of one attachment may write. `journal/attachment-tokens.md` has the proof.
//!
//! A client writes only after the controllers have committed its token or its process. A process leaves that record only when it has
//! exited, or has closed all its connections and lost none. `token_access` has the rules for the clients of one token.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    AttachmentToken, ProcessId, Revision, TokenClaim, TokenClient, VolumeConfig, WriterConflict, WriterRecord,
    WriterUpdate,
};

use super::token_access::TokenAccess;
use crate::{ClientId, ClientPeer, ClientProcess, ExportRequest, TlsConnection};

/// The basis on which a client writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) enum WriteClaim {
    #[n(0)]
    Token(#[n(0)] AttachmentToken, #[n(1)] Option<TlsConnection>),
    #[n(1)]
    Process(#[n(0)] ClientProcess),
    /// The export name has a lock token and the attachment's generation, so it reaches no volume that another writer has used since.
    #[n(2)]
    Lock,
}

impl WriteClaim {
    /// Returns `None` if `request` can only read.
    pub fn from_request(ExportRequest { name, peer, .. }: &ExportRequest) -> Option<Self> {
        let has_generation = name.ids.is_some_and(|ids| ids.instance_id.is_some());
        match (name.find_token(), *peer) {
            _ if name.is_read_only() => None,
            (Some(token), ClientPeer::Tls(connection)) => Some(Self::Token(token, Some(connection))),
            (Some(token), _) => Some(Self::Token(token, None)),
            (None, ClientPeer::Process(process)) => Some(Self::Process(process)),
            (None, ClientPeer::Unidentified) if name.find_lock_token().is_some() && has_generation => Some(Self::Lock),
            (None, _) => None,
        }
    }

    pub fn iter_processes(self) -> impl Iterator<Item = ProcessId> {
        let process = if let Self::Process(process) = self { Some(process) } else { None };
        process.into_iter().flat_map(|process| process.parent_id.into_iter().chain([process.id]))
    }

    pub fn find_token_client(self) -> Option<TokenClient> {
        let Self::Token(_, connection) = self else { return None };
        Some(
            connection.map_or(TokenClient::Local, |connection| TokenClient::Tls {
                credentials_id: connection.credentials_id,
            }),
        )
    }

    /// Returns whether the connection of `earlier` must stop writing. A TCP connection that its client has abandoned can still
    /// deliver writes, after those of the client's next connection.
    pub fn supersedes(self, earlier: Self) -> bool {
        let (Self::Token(_, Some(own)), Self::Token(_, Some(earlier))) = (self, earlier) else { return false };
        own.credentials_id == earlier.credentials_id
            && own.sequence > earlier.sequence
            && !mutation::is_enabled(Mutation::KeepEarlierTlsConnection)
    }
}

#[derive(Clone, Encode, Decode)]
pub(crate) struct WriteAccess {
    /// The clients that may write. A reload saves each claim with its client.
    #[cbor(skip)]
    writers: BTreeMap<ClientId, WriteClaim>,
    /// They have lost a connection, and may resend its writes on any later one. So they keep the right to write until they exit.
    #[n(0)]
    disconnected_processes: BTreeSet<ProcessId>,
    /// What the controllers are to record.
    #[n(1)]
    update: WriterUpdate,
    /// For each of `update.processes`, the version since which every update has had it.
    #[n(2)]
    first_versions: BTreeMap<ProcessId, u64>,
    #[cbor(skip)]
    pub token_access: TokenAccess,
}

impl WriteAccess {
    /// The processes of `record` have lost their connections with the gateway's previous attachment.
    pub fn new(record: &WriterRecord) -> Self {
        let is_kept = !mutation::is_enabled(Mutation::ForgetDisconnectedWriter);
        Self {
            writers: BTreeMap::new(),
            disconnected_processes: record.processes.iter().copied().filter(|_| is_kept).collect(),
            update: WriterUpdate {
                version: record.version,
                processes: record.processes.clone(),
                used_token: None,
                has_lock_writer: record.has_lock_writer,
                confirms_token: false,
                source_revision: None,
                token_claim: record.find_token_claim(),
            },
            token_access: TokenAccess::new(record.find_token_claim()),
            first_versions: record.processes.iter().map(|process| (*process, record.version)).collect(),
        }
    }

    /// Returns `None` if the client may not write.
    pub fn find_claim(&self, client_id: ClientId) -> Option<WriteClaim> {
        self.writers.get(&client_id).copied()
    }

    pub fn get_disconnected_processes(&self) -> &BTreeSet<ProcessId> {
        &self.disconnected_processes
    }

    pub fn remove_exited_processes(&mut self, processes: &[ProcessId]) {
        self.disconnected_processes.retain(|process| !processes.contains(process));
    }

    /// Gives each disconnected process of `claim` its present ID, which differs if the gateway's access to `/proc` has changed.
    pub fn refresh_process_ids(&mut self, claim: WriteClaim) {
        for process in claim.iter_processes() {
            if self.disconnected_processes.extract_if(.., |other| other.is_same_process(process)).count() > 0 {
                self.disconnected_processes.insert(process);
            }
        }
    }

    /// Returns the update that adds `pending_claims` to the present writers.
    fn build_update(&self, record: &WriterRecord, pending_claims: &[WriteClaim]) -> WriterUpdate {
        let connected = self.writers.values().chain(pending_claims).flat_map(|claim| claim.iter_processes());
        let processes = BTreeSet::from_iter(connected.chain(self.disconnected_processes.iter().copied()));
        let find_new_token = |claim: &WriteClaim| match *claim {
            WriteClaim::Token(token, _) if !(record.is_token_required() && record.has_token(token)) => Some(token),
            _ => None,
        };
        WriterUpdate {
            version: self.update.version,
            processes: processes.into_iter().collect(),
            used_token: pending_claims.iter().rev().find_map(find_new_token),
            has_lock_writer: self.writers.values().chain(pending_claims).any(|claim| *claim == WriteClaim::Lock),
            confirms_token: false,
            source_revision: None,
            token_claim: None,
        }
    }

    /// Checks whether `claim` may write beside the present writers and `pending_claims`. A client with a lock token
    /// shares no multi-writer volume.
    pub fn check_claim(
        &self,
        config: &VolumeConfig,
        is_standby: bool,
        pending_claims: &[WriteClaim],
        claim: WriteClaim,
        has_lock_token: bool,
    ) -> Result<(), WriterConflict> {
        let record = config.get_writer_record(is_standby);
        let WriterUpdate { processes, used_token, .. } = self.build_update(record, pending_claims);
        let may_join = match claim {
            WriteClaim::Token(..) => true,
            _ if used_token.is_some() => return Err(WriterConflict::TokenRequired),
            WriteClaim::Lock if record.is_token_required() => return Err(WriterConflict::TokenRequired),
            WriteClaim::Lock => false,
            WriteClaim::Process(_) => {
                config.is_multi_writer && !has_lock_token || claim.iter_processes().any(|id| processes.contains(&id))
            }
        };
        match processes.first() {
            Some(process) if !may_join => Err(WriterConflict::OtherProcess(*process)),
            _ => {
                config.check_writer_update(is_standby, &self.build_update(record, &[pending_claims, &[claim]].concat()))
            }
        }
    }

    /// Returns whether the update has changed. Each of `pending_claims` has passed [`Self::check_claim`]. Only a standby has
    /// `source_revision`.
    pub fn revise_update(
        &mut self,
        record: &WriterRecord,
        pending_claims: &[WriteClaim],
        source_revision: Option<Revision>,
        is_multi_writer: bool,
    ) -> bool {
        let has_process = pending_claims.iter().any(|claim| matches!(claim, WriteClaim::Process(_)));
        let source_revision = source_revision.filter(|_| has_process);
        let token_claim = self.build_token_claim(record, pending_claims, is_multi_writer);
        let update = WriterUpdate { source_revision, token_claim, ..self.build_update(record, pending_claims) };
        let has_source_changed =
            self.find_uncommitted_update(record).is_some_and(|sent| sent.source_revision != source_revision);
        let has_token_changed = update.used_token != self.update.used_token && !record.is_token_required();
        if (&update.processes, update.has_lock_writer) == (&self.update.processes, self.update.has_lock_writer)
            && token_claim == self.update.token_claim
            && !has_token_changed
            && !has_source_changed
        {
            return false;
        }
        let version = self.update.version.max(record.version) + 1;
        let get_first_version = |process| self.first_versions.get(process).copied().unwrap_or(version);
        self.first_versions = update.processes.iter().map(|process| (*process, get_first_version(process))).collect();
        self.update = WriterUpdate { version, ..update };
        true
    }

    pub fn find_uncommitted_update(&self, record: &WriterRecord) -> Option<&WriterUpdate> {
        Some(&self.update).filter(|update| update.version > record.version)
    }

    /// Returns whether `record` has the pending `claim`, and no update that is still in flight can remove it.
    pub fn is_committed(&self, record: &WriterRecord, claim: WriteClaim) -> bool {
        match claim {
            _ if mutation::is_enabled(Mutation::AdmitUnrecordedWriter) => true,
            WriteClaim::Token(..) => {
                // An uncommitted update that only clears `is_spent` delays no client.
                let is_claim_committed = |claim: TokenClaim| {
                    record.find_token_claim().is_some() && (!claim.is_spent || self.update.version <= record.version)
                };
                record.is_token_required() && self.update.token_claim.is_none_or(is_claim_committed)
            }
            WriteClaim::Lock => self.update.version <= record.version,
            WriteClaim::Process(_) => {
                claim.iter_processes().all(|process| self.first_versions[&process] <= record.version)
            }
        }
    }

    /// Returns whether a later connection of the client has overtaken the handshake of `claim`.
    pub fn is_superseded(&self, claim: WriteClaim) -> bool {
        self.writers.values().any(|other| other.supersedes(claim))
    }

    /// Returns whether the token of `record` admits no connection beside `pending_claims`.
    pub fn is_token_spent(&self, record: &WriterRecord, pending_claims: &[WriteClaim]) -> bool {
        self.token_access.is_spent(record, pending_claims)
    }

    /// Returns the client to which the token of `record` is bound, or will be.
    pub fn find_token_client(&self, record: &WriterRecord, pending_claims: &[WriteClaim]) -> Option<TokenClient> {
        let sent_claim = self.update.token_claim.filter(|claim| record.has_token(claim.token));
        let recorded_client = record.find_token_claim().or(sent_claim).map(|claim| claim.client);
        recorded_client
            .or_else(|| self.writers.values().chain(pending_claims).find_map(|claim| claim.find_token_client()))
    }

    fn build_token_claim(
        &self,
        record: &WriterRecord,
        pending_claims: &[WriteClaim],
        is_multi_writer: bool,
    ) -> Option<TokenClaim> {
        let (token, client) = (record.token?.token, self.find_token_client(record, pending_claims)?);
        let is_superseding =
            |claim: &WriteClaim| self.writers.values().chain(pending_claims).any(|earlier| claim.supersedes(*earlier));
        let is_spent = self.token_access.is_spent(record, pending_claims)
            || self.token_access.has_superseded_clients()
            || !is_multi_writer && pending_claims.iter().any(is_superseding);
        record.find_binding().map(|_| TokenClaim { token, client, is_spent })
    }

    pub fn has_uncommitted_claim(&self, record: &WriterRecord) -> bool {
        self.find_uncommitted_update(record)
            .and_then(|update| update.token_claim)
            .is_some_and(|claim| record.has_token(claim.token))
    }

    /// A reload closes the superseded connections, whose clients then reconnect.
    pub fn restore_token_access(&mut self) {
        self.token_access = TokenAccess::new(self.update.token_claim);
    }

    /// Returns the clients that lose the right to write.
    pub fn add_writer(&mut self, client_id: ClientId, claim: WriteClaim) -> Vec<ClientId> {
        let superseded = self.writers.extract_if(.., |_, earlier| claim.supersedes(*earlier));
        let superseded_ids = superseded.map(|(client_id, _)| client_id).collect();
        if mutation::is_enabled(Mutation::ReleaseReconnectedWriter) {
            self.remove_exited_processes(&Vec::from_iter(claim.iter_processes()));
        }
        self.writers.insert(client_id, claim);
        superseded_ids
    }

    pub fn mark_connection_lost(&mut self, client_id: ClientId) {
        self.disconnected_processes.extend(self.find_claim(client_id).into_iter().flat_map(WriteClaim::iter_processes));
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        self.writers.remove(&client_id);
    }
}
