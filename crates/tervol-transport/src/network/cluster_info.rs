//! Spreads the [`ClusterInfo`] from the leader to the nodes. The leader's hello has the version, and a message has each change.

use tervol_protocol::{ClusterInfo, ControlCommand, Message, UnsupportedVersion};
use tokio::sync::watch;

use super::connect::Connector;
use super::{Network, NodeVersions};

impl Network {
    pub fn get_node_versions(&self) -> NodeVersions {
        self.connector.node_versions.clone()
    }

    pub fn watch_cluster_info(&self) -> watch::Receiver<ClusterInfo> {
        self.connector.cluster_info.subscribe()
    }

    /// A controller passes what its state has, and any other node what it has stored.
    pub fn set_cluster_info(&mut self, info: ClusterInfo) {
        if self.connector.cluster_info.send_replace(info.clone()) != info {
            self.links.iter_indexes().for_each(|index| self.send_cluster_info(index));
        }
    }

    /// Fails if this node does not support its cluster's version. Waits briefly for a leader, whose version counts.
    pub async fn wait_for_admission(&self) -> Result<(), UnsupportedVersion> {
        self.connector.wait_for_admission().await.map(drop)
    }

    /// Like [`Self::wait_for_admission`], but succeeds only once a leader has accepted this node's version.
    pub fn wait_for_leader(&self) -> impl Future<Output = Result<(), UnsupportedVersion>> + use<> {
        let connector = self.connector.clone();
        async move {
            while !connector.wait_for_admission().await? {}
            Ok(())
        }
    }

    pub(super) fn send_added_controllers(&mut self, index: usize) {
        if !self.connector.cluster_info.borrow().controller_addresses.is_empty() {
            self.send_cluster_info(index);
        }
    }

    fn send_cluster_info(&mut self, index: usize) {
        if self.connector.is_controller() && self.links[index].get_connection().is_some() {
            let command = ControlCommand::ClusterInfo(self.connector.cluster_info.borrow().clone());
            self.links[index].enqueue_message(Message::ControlCommand(Box::new(command)));
            self.links.schedule_write(index);
        }
    }
}

/// Returns whether it has consumed the leader's `message`.
pub(super) fn intercept_message(connector: &Connector, message: &Message) -> bool {
    let Message::ControlCommand(command) = message else { return false };
    let ControlCommand::ClusterInfo(update) = &**command else { return false };
    connector.merge_cluster_info(update.clone());
    true
}
