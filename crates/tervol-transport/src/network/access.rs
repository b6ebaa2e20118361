//! Keeps a network's connections consistent with its credentials, and spreads the revocation list.
//!
//! The leader sends the whole list on every new connection, and pushes each change. After either, it announces its version.
//! The node answers with its own version, which acknowledges the list, or requests the rest if the node is behind.

use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use tervol_protocol::{ControlCommand, ControlRequest, Lane, Message, NodeId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::link::PeerLink;
use crate::pki::{CertificateInfo, Credentials, Role, TrustError};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct AccessMonitor {
    credentials: Credentials,
    /// Each signal tells whether the credentials or revocations changed, or only time passed.
    signals: mpsc::Receiver<bool>,
    own_serial: u64,
    pushed_version: u64,
    /// No connected peer expires earlier.
    next_expiry: Option<SystemTime>,
}

impl super::Network {
    /// Returns what this node refuses, including the revocations that an earlier process has stored.
    pub fn list_enforced_revocations(&self) -> Vec<tervol_protocol::Revocation> {
        self.access.credentials.trust.list_enforced_revocations()
    }
}

impl AccessMonitor {
    pub fn start(credentials: Credentials, tasks: &mut JoinSet<()>) -> Self {
        let (sender, signals) = mpsc::channel(1);
        let mut changes = credentials.trust.changes.subscribe();
        tasks.spawn(async move {
            while sender
                .send(tokio::time::timeout(EXPIRY_CHECK_INTERVAL, changes.changed()).await.is_ok())
                .await
                .is_ok()
            {}
        });
        let own_serial = credentials.get_certificate().serial;
        Self { credentials, signals, own_serial, pushed_version: 0, next_expiry: None }
    }

    fn is_controller(&self) -> bool {
        self.credentials.get_identity().role == Role::Controller
    }

    /// The handshake may precede a revocation, in the case of a standby connection by far.
    pub fn admit_peer(&mut self, peer: &CertificateInfo) -> Result<(), TrustError> {
        self.credentials.check_certificate(peer)?;
        self.next_expiry = Some(self.next_expiry.map_or(peer.expires_at, |time| time.min(peer.expires_at)));
        Ok(())
    }

    /// The peer's version proves nothing on a new connection: it may refer to a list that the controllers have lost.
    pub fn send_all_revocations(&self, link: &mut PeerLink) {
        if self.is_controller() && self.credentials.get_revocation_version() > 0 {
            link.enqueue_message(self.build_revocations(0).0);
            self.announce_version(link);
        }
    }

    fn announce_version(&self, link: &mut PeerLink) {
        let version = self.credentials.get_revocation_version();
        if self.is_controller() && version > 0 {
            // Every node is behind this `after_version`, so it answers.
            let command = ControlCommand::Revocations { after_version: u64::MAX, version, revocations: Vec::new() };
            link.enqueue_message(Message::ControlCommand(Box::new(command)));
        }
    }

    /// Also returns the version that the message brings its receiver to.
    fn build_revocations(&self, after_version: u64) -> (Message, u64) {
        let (revocations, version) = self.credentials.trust.list_revocations(after_version);
        let command = ControlCommand::Revocations { after_version, version, revocations };
        (Message::ControlCommand(Box::new(command)), version)
    }

    /// Returns `message` unless it belongs to the exchange of revocations.
    pub fn intercept_message(&self, link: &mut PeerLink, message: Message) -> Option<Message> {
        match &message {
            Message::ControlRequest(request)
                if self.is_controller()
                    && let ControlRequest::GetRevocations { after_version } = **request =>
            {
                self.credentials.trust.record_acknowledged_version(link.peer, after_version);
                let (reply, version) = self.build_revocations(after_version);
                link.enqueue_message(reply);
                if after_version < version {
                    self.announce_version(link);
                }
            }
            Message::ControlCommand(command)
                if link.peer == NodeId::Controller
                    && let ControlCommand::Revocations { after_version, version, revocations } = &**command =>
            {
                // A lower version comes from a deposed leader or another cluster, whose numbering may differ.
                let own_version =
                    Some(self.credentials.get_revocation_version()).filter(|own| own <= version).unwrap_or(0);
                if *after_version > own_version {
                    let request = ControlRequest::GetRevocations { after_version: own_version };
                    link.enqueue_message(Message::ControlRequest(Box::new(request)));
                } else if *version > own_version || !revocations.is_empty() {
                    // An equal `own_version` may be that of another cluster too.
                    self.credentials.merge_revocations(revocations.iter().cloned(), *version);
                }
            }
            _ => return Some(message),
        }
        None
    }

    /// Closes the links whose peers are no longer acceptable. Returns whether it has queued frames.
    pub fn poll_changes(&mut self, context: &mut Context, links: &mut [PeerLink]) -> bool {
        let mut is_due = false;
        while let Poll::Ready(Some(is_changed)) = self.signals.poll_recv(context) {
            is_due |= is_changed || self.next_expiry.is_some_and(|time| time < SystemTime::now());
        }
        if !is_due {
            return false;
        }
        let serial = self.credentials.get_certificate().serial;
        let is_rotated = std::mem::replace(&mut self.own_serial, serial) != serial;
        let (message, version) = self.build_revocations(self.pushed_version);
        let is_pushed = std::mem::replace(&mut self.pushed_version, version) != version && self.is_controller();
        self.next_expiry = None;
        for link in links.iter_mut().filter(|link| link.get_connection().is_some()) {
            let result = link.iter_certificates().try_for_each(|certificate| self.admit_peer(certificate));
            if let Err(error) = result {
                link.close(&error);
            } else if is_rotated && link.peer == NodeId::Controller {
                // The next handshake shows the leader the new certificate, so that it revokes the old one.
                link.close(&"this node has new credentials");
            } else if is_pushed && link.lane == Lane::Foreground {
                link.enqueue_message(message.clone());
                self.announce_version(link);
            }
        }
        is_pushed
    }
}
