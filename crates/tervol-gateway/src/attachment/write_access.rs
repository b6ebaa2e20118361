//! Decides which clients of one attachment may write.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{NbdPeer, Writer};

use crate::ClientId;

#[derive(Default)]
pub(crate) struct WriteAccess {
    connected_writers: BTreeMap<ClientId, Writer>,
    /// They lost their connections without closing them, so they may reconnect and resend writes at any time.
    absent_writers: BTreeSet<Writer>,
    /// Each looks like an absent writer, but may be another process until it has written.
    unconfirmed_clients: BTreeSet<ClientId>,
}

fn is_remote(writer: &Writer) -> bool {
    matches!(writer.peer, NbdPeer::Host(_))
}

/// Whether two connections are known to belong to one writer. Over TLS, nothing tells apart two processes of one machine.
fn is_same_writer(left: Writer, right: Writer) -> bool {
    // Processes on the socket that present one lock token cooperate on purpose.
    let is_cooperating = left.lock_token.is_some() && left.lock_token == right.lock_token;
    let is_same_process = left == right && left.peer != NbdPeer::Unknown;
    !is_remote(&left) && !is_remote(&right) && (is_cooperating || is_same_process)
}

impl WriteAccess {
    pub fn new(absent_writers: impl IntoIterator<Item = Writer>) -> Self {
        Self { absent_writers: absent_writers.into_iter().collect(), ..Self::default() }
    }

    pub fn find_conflicting_writer(&self, writer: Writer, is_multi_writer: bool) -> Option<Writer> {
        if is_multi_writer {
            // A TCP connection that its client has abandoned can still deliver writes, after those of its successor.
            return self.connected_writers.values().copied().find(|other| *other == writer && is_remote(other));
        }
        let other_absent_writers =
            self.iter_absent_writers().filter(|other| ![writer, Writer::UNRECORDED].contains(other));
        self.connected_writers
            .values()
            .copied()
            .chain(other_absent_writers)
            .find(|other| !is_same_writer(*other, writer))
    }

    pub fn add_client(&mut self, client_id: ClientId, writer: Writer) {
        if self.absent_writers.remove(&writer) && !matches!(writer.peer, NbdPeer::Process { .. }) {
            self.unconfirmed_clients.insert(client_id);
        }
        self.connected_writers.insert(client_id, writer);
    }

    pub fn record_write(&mut self, client_id: ClientId) {
        self.unconfirmed_clients.remove(&client_id);
        self.absent_writers.remove(&Writer::UNRECORDED);
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        if self.unconfirmed_clients.remove(&client_id) {
            self.mark_client_absent(client_id);
        }
        self.connected_writers.remove(&client_id);
    }

    /// Returns `None` if the client may not write.
    pub fn mark_client_absent(&mut self, client_id: ClientId) -> Option<Writer> {
        let writer = self.connected_writers.remove(&client_id)?;
        // On a multi-writer volume, it may have reconnected already.
        if self.connected_writers.values().all(|other| *other != writer) {
            self.absent_writers.insert(writer);
        }
        Some(writer)
    }

    pub fn remove_absent_writer(&mut self, writer: Writer) {
        self.absent_writers.remove(&writer);
    }

    pub fn has_absent_writers(&self) -> bool {
        !self.absent_writers.is_empty()
    }

    pub fn iter_absent_writers(&self) -> impl Iterator<Item = Writer> {
        self.absent_writers.iter().copied()
    }

    pub fn find_absent_remote_writer(&self) -> Option<Writer> {
        self.iter_absent_writers().find(is_remote)
    }

    /// Returns the writers that are absent after a graceful restart, which closes the connections over TLS.
    pub fn list_writers_absent_after_restart(&self) -> Vec<Writer> {
        self.connected_writers.values().copied().filter(is_remote).chain(self.iter_absent_writers()).collect()
    }

    /// Returns the writers that the gateway's next process must wait for, sorted.
    pub fn list_writers(&self) -> Vec<Writer> {
        let writers = self.iter_absent_writers().chain(self.connected_writers.values().copied());
        BTreeSet::from_iter(writers).into_iter().collect()
    }
}
