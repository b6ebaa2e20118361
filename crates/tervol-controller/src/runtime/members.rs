//! The controllers as this one knows them: the membership of its log, with the addresses of its configuration.

use std::collections::BTreeMap;
use std::convert::Infallible;

use openraft::type_config::alias::StoredMembershipOf;
use openraft::{Membership, StoredMembership};
use tervol_protocol::ServerId;
use tokio::sync::watch;

use super::format::{ControllerNode, TypeConfig};

pub(super) fn compute_member_id(name: &str) -> u64 {
    ServerId::from_name(name).0
}

/// Returns the membership of a cluster that `names` found.
pub(super) fn build_founding_membership<'a>(names: impl Iterator<Item = &'a String>) -> StoredMembershipOf<TypeConfig> {
    let member_ids = names.map(|name| compute_member_id(name)).collect();
    StoredMembership::new(None, Membership::new_with_defaults(vec![member_ids], []))
}

pub(super) struct Members {
    pub own_id: u64,
    /// Name and API address, by Raft node ID.
    configured: BTreeMap<u64, (String, String)>,
    membership: watch::Sender<StoredMembershipOf<TypeConfig>>,
}

impl Members {
    pub fn new(name: &str, configured: &BTreeMap<String, String>) -> Self {
        Self {
            own_id: compute_member_id(name),
            configured: configured.clone().into_iter().map(|member| (compute_member_id(&member.0), member)).collect(),
            membership: watch::Sender::new(build_founding_membership(configured.keys())),
        }
    }

    pub fn get_membership(&self) -> StoredMembershipOf<TypeConfig> {
        self.membership.borrow().clone()
    }

    /// Ignores the membership of an empty log.
    pub fn set_membership(&self, membership: StoredMembershipOf<TypeConfig>) {
        if membership.voter_ids().count() > 0 && *self.membership.borrow() != membership {
            self.membership.send_replace(membership);
        }
    }

    pub fn is_sole_configured_member(&self) -> bool {
        self.configured.len() == 1
    }

    pub fn find_configured_address(&self, member_id: u64) -> Option<&String> {
        self.configured.get(&member_id).map(|(_, address)| address)
    }

    /// Includes learners. Omits a founder that the configuration lacks.
    pub fn list_nodes(&self) -> BTreeMap<u64, ControllerNode> {
        let resolve_node = |(member_id, node): (&u64, &ControllerNode)| match self.configured.get(member_id).cloned() {
            Some((name, api_address)) => (*member_id, ControllerNode { name, api_address, ..node.clone() }),
            None => (*member_id, node.clone()),
        };
        self.membership.borrow().nodes().map(resolve_node).filter(|(_, node)| !node.name.is_empty()).collect()
    }

    pub fn list_node_addresses(&self) -> Vec<String> {
        self.membership.borrow().nodes().filter_map(|(_, node)| node.node_address.clone()).collect()
    }

    pub fn get_name(&self, member_id: u64) -> String {
        self.list_nodes().remove(&member_id).map_or_else(|| member_id.to_string(), |node| node.name)
    }

    pub fn are_all_named(&self) -> bool {
        self.list_nodes().len() == self.get_membership().nodes().count()
    }

    pub fn list_peer_ids(&self) -> Vec<u64> {
        self.membership.borrow().nodes().map(|(member_id, _)| *member_id).filter(|id| *id != self.own_id).collect()
    }

    /// During a change, those of both sets.
    pub fn list_voter_ids(&self) -> Vec<u64> {
        self.membership.borrow().voter_ids().collect()
    }

    /// Runs a task for the current peers, and replaces it at each change of the membership.
    pub async fn run_with_peers<Task: Future>(&self, start_task: impl Fn(Vec<u64>) -> Task) -> Infallible {
        let mut changes = self.membership.subscribe();
        loop {
            tokio::select! {
                _ = start_task(self.list_peer_ids()) => drop(changes.changed().await),
                _ = changes.changed() => {}
            }
        }
    }
}
