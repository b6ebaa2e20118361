//! Spreads the [`ClusterInfo`] from the leader to the nodes. The leader's hello has the version, and a message has each change.

use tervol_protocol::{ClusterInfo, ControlCommand, Message, UnsupportedVersion};
use tokio::sync::watch;

use super::connect::{Connector, Hello};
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
            for index in self.links.iter_indexes() {
                let hello = self.links[index].get_connection().map(|connection| connection.peer_hello);
                match hello.map(|hello| self.validate_peer_version(&hello)) {
                    // Its next handshake tells it the reason. Release 0.3.0 ignores the version in a message.
                    Some(Err(error)) => self.links[index].close(&error),
                    _ => self.send_cluster_info(index),
                }
            }
        }
    }

    /// Fails on a controller if the peer does not support the cluster version, which may have risen since the handshake.
    pub(super) fn validate_peer_version(&self, hello: &Hello) -> Result<(), UnsupportedVersion> {
        let version = self.connector.cluster_info.borrow().version.filter(|_| self.connector.is_controller());
        version.map_or(Ok(()), |version| hello.versions.validate_version(version))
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

    pub(super) fn send_initial_info(&mut self, index: usize) {
        let exceeds_hello = |info: &ClusterInfo| !info.controller_addresses.is_empty() || info.server_roster.is_some();
        if exceeds_hello(&self.connector.cluster_info.borrow()) {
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
