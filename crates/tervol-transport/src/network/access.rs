//! Keeps a network's connections consistent with its credentials, and spreads the revocation list.
//!
//! The leader sends the whole list on every new connection, and pushes each change. After either, it announces its version.
//! The node answers with its own version, which acknowledges the list, or requests the rest if the node is behind.
//! It acknowledges only what it has stored, and once no request of a revoked peer can take effect.

use std::collections::BTreeMap;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use tervol_protocol::{ControlCommand, ControlRequest, Lane, Message, NodeId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::link::PeerLink;
use crate::pki::{CertificateInfo, Credentials, Role, TrustError};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a controller still sends to a revoked gateway. The same Raft entry fences it, and nothing else can tell it so.
const FENCE_DELIVERY_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct AccessMonitor {
    credentials: Credentials,
    /// Each signal tells whether the credentials or revocations changed, or only time passed.
    signals: mpsc::Receiver<bool>,
    own_serial: u64,
    pushed_version: u64,
    /// The version to acknowledge on the current connection to the leader, once the list is stored.
    unacknowledged_version: Option<u64>,
    /// No connected peer expires earlier.
    next_expiry: Option<SystemTime>,
    /// When to close the links of revoked gateways. Their messages are dropped until then.
    closing_deadlines: BTreeMap<NodeId, Instant>,
}

impl super::Network {
    /// Returns what this node refuses, including the revocations that an earlier process has stored.
    pub fn list_enforced_revocations(&self) -> Vec<tervol_protocol::Revocation> {
        self.access.credentials.list_enforced_revocations()
    }

    /// Changes whenever a controller states that this gateway's credentials are revoked, and that it has lost all its volumes.
    pub fn watch_fence_reports(&self) -> tokio::sync::watch::Receiver<()> {
        self.connector.fence_reports.subscribe()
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
        Self {
            credentials,
            signals,
            own_serial,
            pushed_version: 0,
            unacknowledged_version: None,
            next_expiry: None,
            closing_deadlines: BTreeMap::new(),
        }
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
    pub fn send_all_revocations(&mut self, link: &mut PeerLink) {
        if link.peer == NodeId::Controller {
            self.unacknowledged_version = None;
        }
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
    pub fn intercept_message(&mut self, link: &mut PeerLink, message: Message) -> Option<Message> {
        let is_refused = |certificate| self.credentials.check_certificate(certificate).is_err();
        if self.closing_deadlines.contains_key(&link.peer) && link.iter_certificates().any(is_refused) {
            return None;
        }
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
                    if !self.credentials.trust.has_pending_revocation() {
                        request_revocations(link, own_version);
                    } else if own_version < *version {
                        // A stalled disk must not delay the enforcement. Version 0 acknowledges nothing.
                        request_revocations(link, 0);
                    } else {
                        self.unacknowledged_version = Some(own_version);
                    }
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
            is_due |= !self.closing_deadlines.is_empty();
        }
        if !is_due {
            return false;
        }
        let serial = self.credentials.get_certificate().serial;
        let is_rotated = std::mem::replace(&mut self.own_serial, serial) != serial;
        let (message, version) = self.build_revocations(self.pushed_version);
        let is_pushed = std::mem::replace(&mut self.pushed_version, version) != version && self.is_controller();
        let saved_version = self.unacknowledged_version.take_if(|_| !self.credentials.trust.has_pending_revocation());
        self.next_expiry = None;
        let (previous_deadlines, now) = (std::mem::take(&mut self.closing_deadlines), Instant::now());
        for link in links.iter_mut().filter(|link| link.get_connection().is_some()) {
            let result = link.iter_certificates().try_for_each(|certificate| self.admit_peer(certificate));
            if let Err(error) = result {
                let deadline = previous_deadlines.get(&link.peer).copied().unwrap_or(now + FENCE_DELIVERY_DURATION);
                let may_be_fenced = matches!((&error, link.peer), (TrustError::Revoked { .. }, NodeId::Gateway(_)));
                if may_be_fenced && self.is_controller() && now < deadline {
                    self.closing_deadlines.insert(link.peer, deadline);
                } else {
                    link.close(&error);
                }
            } else if is_rotated && link.peer == NodeId::Controller {
                // The next handshake shows the leader the new certificate, so that it revokes the old one.
                link.close(&"this node has new credentials");
            } else if is_pushed && link.lane == Lane::Foreground {
                link.enqueue_message(message.clone());
                self.announce_version(link);
            } else if let Some(version) = saved_version
                && (link.peer, link.lane) == (NodeId::Controller, Lane::Foreground)
            {
                request_revocations(link, version);
            }
        }
        is_pushed || saved_version.is_some()
    }
}

/// Also acknowledges `after_version`.
fn request_revocations(link: &mut PeerLink, after_version: u64) {
    link.enqueue_message(Message::ControlRequest(Box::new(ControlRequest::GetRevocations { after_version })));
}
