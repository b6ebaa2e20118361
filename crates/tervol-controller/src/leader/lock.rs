//! A leader whose group has started cold may run on restored directories. It sends no config and accepts no change until a
//! read quorum of the witnesses has reported, with their recorded disks, positions that its state contains.

use std::collections::BTreeSet;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Registration, ServerId, Timestamp};

use crate::state::{compute_read_quorum, is_disk_current};
use crate::{ClusterState, Command};
use tervol_api::{ApiError, ControllerLock};

pub(super) struct Lock {
    witness_sets: [BTreeSet<ServerId>; 2],
    /// The witnesses whose recorded disk has not reported.
    unproved_ids: BTreeSet<ServerId>,
    /// The servers that have reported with a replaced or rolled-back disk, which may have lost a position.
    changed_disk_ids: BTreeSet<ServerId>,
    /// The servers that have shown a change which the state lacks, even if they have disconnected since.
    contradicting_ids: BTreeSet<ServerId>,
    /// Until this time all witnesses must report. Those beyond a quorum expose a disk that was restored with the controllers.
    quorum_time: Timestamp,
}

impl Lock {
    pub fn new(state: &ClusterState, quorum_time: Timestamp) -> Self {
        let witness_sets = [state.collect_witness_ids(), state.get_witnesses().previous_ids.clone()];
        Self {
            unproved_ids: &witness_sets[0] | &witness_sets[1],
            witness_sets,
            changed_disk_ids: BTreeSet::new(),
            contradicting_ids: BTreeSet::new(),
            quorum_time,
        }
    }

    /// The server's recorded disk has a position that the state contains.
    pub fn record_proof(&mut self, server_id: ServerId) {
        self.unproved_ids.remove(&server_id);
    }

    /// The boot of `registration` has reported a position that the state contains.
    pub fn record_registration(&mut self, state: &ClusterState, server_id: ServerId, registration: &Registration) {
        let Some(server) = state.get_servers().get(&server_id) else { return };
        if is_disk_current(&server.registration, registration) || mutation::is_enabled(Mutation::SkipWitnessDiskCheck) {
            self.record_proof(server_id);
        } else {
            self.changed_disk_ids.insert(server_id);
        }
    }

    pub fn record_contradiction(&mut self, server_id: ServerId) {
        self.contradicting_ids.insert(server_id);
    }

    pub fn is_contradicted(&self) -> bool {
        !self.contradicting_ids.is_empty()
    }

    pub fn is_state_proved(&self, now: Timestamp) -> bool {
        let has_quorum = |witness_ids: &BTreeSet<ServerId>| {
            witness_ids.difference(&self.unproved_ids).count() >= compute_read_quorum(witness_ids.len())
        };
        let has_reports =
            self.unproved_ids.is_empty() || now >= self.quorum_time && self.witness_sets.iter().all(has_quorum);
        has_reports && !self.is_contradicted() || mutation::is_enabled(Mutation::SkipControllerLock)
    }

    pub fn describe_lock(&self, state: &ClusterState) -> ControllerLock {
        let unproved_ids = &self.unproved_ids - &self.contradicting_ids;
        ControllerLock {
            absent_servers: state.list_server_names(&unproved_ids - &self.changed_disk_ids),
            changed_disk_servers: state.list_server_names(&unproved_ids & &self.changed_disk_ids),
            contradicting_servers: state.list_server_names(self.contradicting_ids.iter().copied()),
        }
    }

    /// Fails unless `omitted_servers` names every server that may have a change which the state lacks.
    pub fn build_resume_command(&self, state: &ClusterState, omitted_servers: &[String]) -> Result<Command, ApiError> {
        let omitted_ids = &self.unproved_ids | &self.contradicting_ids;
        let required_names = state.list_server_names(omitted_ids.iter().copied());
        if required_names.iter().all(|name| omitted_servers.contains(name)) {
            return Ok(Command::ResumeWithoutServers {
                previous_revision: state.get_witnesses().revision,
                omitted_ids,
            });
        }
        let reason = format!(
            "if the controllers were restored from a copy, resuming undoes every change since then: removed grants, revoked \
             credentials, ended attachments and purged volumes return, and volumes can lose acknowledged writes. Otherwise \
             nothing is lost. To accept that, run `tervol recovery resume --without {}`",
            required_names.join(",")
        );
        Err(ApiError::ControllerRecoveryRefused { reason })
    }
}
