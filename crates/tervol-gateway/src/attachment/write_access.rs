//! Decides which clients of one attachment may write.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{BootId, NbdPeer, Writer, WriterRecord};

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

fn is_identified(writer: Writer) -> bool {
    matches!(writer.peer, NbdPeer::Process { .. })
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
        let is_unconfirmed = self.unconfirmed_clients.iter().any(|id| self.find_writer(*id) == Some(writer));
        if (self.absent_writers.remove(&writer) || is_unconfirmed) && !is_identified(writer) {
            self.unconfirmed_clients.insert(client_id);
        }
        self.connected_writers.insert(client_id, writer);
    }

    /// Returns `None` if the client may not write.
    pub fn find_writer(&self, client_id: ClientId) -> Option<Writer> {
        self.connected_writers.get(&client_id).copied()
    }

    /// Returns whether [`Self::list_writers`] has changed.
    pub fn record_write(&mut self, client_id: ClientId) -> bool {
        if self.unconfirmed_clients.contains(&client_id) {
            let writer = self.connected_writers.get(&client_id);
            self.unconfirmed_clients.retain(|id| self.connected_writers.get(id) != writer);
        }
        self.absent_writers.remove(&Writer::UNRECORDED)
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
        let equal_clients = self.connected_writers.iter().filter(|(_, other)| **other == writer).map(|(id, _)| *id);
        if equal_clients.clone().next().is_none() {
            self.absent_writers.insert(writer);
        } else if !is_identified(writer) {
            self.unconfirmed_clients.extend(equal_clients);
        }
        Some(writer)
    }

    pub fn remove_absent_writer(&mut self, writer: Writer) {
        self.absent_writers.remove(&writer);
    }

    pub fn has_absent_writers(&self) -> bool {
        !self.absent_writers.is_empty()
    }

    pub fn has_unrecorded_writer(&self) -> bool {
        self.absent_writers.contains(&Writer::UNRECORDED)
    }

    pub fn iter_absent_writers(&self) -> impl Iterator<Item = Writer> {
        self.absent_writers.iter().copied()
    }

    pub fn find_absent_remote_writer(&self) -> Option<Writer> {
        self.iter_absent_writers().find(is_remote)
    }

    /// Returns the writers that are absent after a graceful restart, which closes the connections over TLS.
    pub fn list_writers_absent_after_restart(&self) -> Vec<Writer> {
        let unconfirmed_writers = self.unconfirmed_clients.iter().filter_map(|id| self.find_writer(*id));
        let remote_writers = self.connected_writers.values().copied().filter(is_remote);
        remote_writers.chain(unconfirmed_writers).chain(self.iter_absent_writers()).collect()
    }

    /// Returns the writers that the gateway's next process must wait for, sorted.
    pub fn list_writers(&self) -> Vec<Writer> {
        let writers = self.iter_absent_writers().chain(self.connected_writers.values().copied());
        BTreeSet::from_iter(writers).into_iter().collect()
    }

    /// Returns `None` if there is no writer.
    pub fn build_record(&self, boot_id: BootId) -> Option<WriterRecord> {
        let writers = self.list_writers();
        (!writers.is_empty()).then_some(WriterRecord { writers, boot_id })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER: Writer = Writer { peer: NbdPeer::Unknown, lock_token: None };
    const CLIENT_IDS: [ClientId; 2] = [ClientId(1), ClientId(2)];

    fn connect_two_clients_beside_absent_writer() -> WriteAccess {
        let mut access = WriteAccess::new([WRITER]);
        CLIENT_IDS.into_iter().for_each(|client_id| access.add_client(client_id, WRITER));
        access
    }

    #[test]
    fn keep_absent_writer_after_overlapping_unidentified_probes() {
        let mut access = connect_two_clients_beside_absent_writer();
        CLIENT_IDS.into_iter().for_each(|client_id| access.remove_client(client_id));
        assert_eq!(access.list_writers(), [WRITER]);
    }

    #[test]
    fn keep_absent_writer_across_reload_during_probe() {
        assert!(connect_two_clients_beside_absent_writer().list_writers_absent_after_restart().contains(&WRITER));
    }

    #[test]
    fn keep_writer_that_becomes_unreachable_during_probe() {
        let mut access = connect_two_clients_beside_absent_writer();
        access.record_write(CLIENT_IDS[0]);
        access.mark_client_absent(CLIENT_IDS[0]);
        CLIENT_IDS.into_iter().for_each(|client_id| access.remove_client(client_id));
        assert_eq!(access.list_writers(), [WRITER]);
    }

    #[test]
    fn clear_absent_writer_at_write_of_either_connection() {
        for writing_id in CLIENT_IDS {
            let mut access = connect_two_clients_beside_absent_writer();
            access.record_write(writing_id);
            CLIENT_IDS.into_iter().for_each(|client_id| access.remove_client(client_id));
            assert_eq!(access.list_writers(), []);
        }
    }
}
