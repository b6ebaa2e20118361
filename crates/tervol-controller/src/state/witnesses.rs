//! The servers that store the newest revision, so that controllers which start cold can prove that their state is current.
//!
//! A change is acknowledged once a write quorum of the witnesses has stored its revision, and every read quorum intersects
//! every write quorum. A copy of the state knows only the witnesses of its time. Their replacement is therefore itself a
//! change that their write quorum must store, before any later change is acknowledged.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Revision, ServerId};

use super::{ClusterState, Transaction};
use tervol_api::{EventKind, ServerMode};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Witnesses {
    /// `None` from a migration or a controller recovery until the leader's first choice.
    #[n(0)]
    pub server_ids: Option<BTreeSet<ServerId>>,
    /// The predecessors of `server_ids`, until their write quorum has stored `revision`.
    #[n(1)]
    pub previous_ids: BTreeSet<ServerId>,
    /// When `server_ids` was set.
    #[n(2)]
    pub revision: Revision,
}

/// A third of the witnesses may be absent at a cold start, and almost two thirds at any other time.
pub(crate) fn compute_write_quorum(witness_count: usize) -> usize {
    (witness_count / 3 + 1).min(witness_count)
}

pub(crate) fn compute_read_quorum(witness_count: usize) -> usize {
    witness_count - witness_count / 3
}

impl ClusterState {
    pub fn get_witnesses(&self) -> &Witnesses {
        &self.witnesses
    }

    /// Before the leader's first choice, the witnesses are the servers that get configs.
    pub fn collect_witness_ids(&self) -> BTreeSet<ServerId> {
        self.witnesses.server_ids.clone().unwrap_or_else(|| {
            let servers = self.servers.iter().filter(|(_, server)| server.mode != ServerMode::Removed);
            let used_ids = servers.filter(|(_, server)| !server.load.volumes.is_empty()).map(|(id, _)| *id);
            &BTreeSet::from_iter(used_ids) - &self.outages.iter().map(|(server_id, _)| *server_id).collect()
        })
    }
}

impl Transaction<'_> {
    pub(super) fn set_witnesses(&mut self, previous_revision: Revision, server_ids: &BTreeSet<ServerId>) -> Option<()> {
        let Witnesses { previous_ids, revision, .. } = &self.state.witnesses;
        let are_registered = server_ids.iter().all(|server_id| self.state.servers.contains_key(server_id));
        (previous_ids.is_empty() && *revision == previous_revision && are_registered).then_some(())?;
        let mut previous_ids = self.state.collect_witness_ids();
        previous_ids.retain(|_| !mutation::is_enabled(Mutation::SkipPreviousWitnesses));
        let revision = Revision(self.allocate_id());
        self.state.witnesses = Witnesses { server_ids: Some(server_ids.clone()), previous_ids, revision };
        Some(())
    }

    pub(super) fn release_previous_witnesses(&mut self, revision: Revision) -> Option<()> {
        (self.state.witnesses.revision == revision).then(|| self.state.witnesses.previous_ids.clear())
    }

    pub(super) fn resume_without_servers(
        &mut self,
        previous_revision: Revision,
        omitted_ids: &BTreeSet<ServerId>,
    ) -> Option<()> {
        (self.state.witnesses.revision == previous_revision).then_some(())?;
        let server_ids = &(&self.state.collect_witness_ids() | &self.state.witnesses.previous_ids) - omitted_ids;
        let revision = Revision(self.allocate_id());
        self.state.witnesses = Witnesses { server_ids: Some(server_ids), previous_ids: BTreeSet::new(), revision };
        self.applied.is_resumed = true;
        Vec::from_iter(self.state.iter_locked_volumes()).into_iter().for_each(|id| _ = self.unlock_volume(id, true));
        let detail = format!("resumed without the proof of server_count={}", omitted_ids.len());
        self.log_event(EventKind::ControllerRecovery, None, None, detail);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intersect_quorums_and_tolerate_one_absent_witness_of_three() {
        for count in 1..10_000 {
            let quorums = [compute_read_quorum(count), compute_write_quorum(count)];
            assert!(quorums[0] + quorums[1] > count, "witness_count={count}");
            assert!(count < 3 || quorums.iter().all(|quorum| *quorum < count), "witness_count={count}");
        }
    }
}
