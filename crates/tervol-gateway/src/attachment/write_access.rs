//! Decides which clients of one attachment may write.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{BootId, NbdPeer, Writer, WriterRecord};

use crate::ClientId;

/// The other end of a client's connection.
#[derive(Clone, Copy)]
pub(crate) struct ClientPeer {
    /// It shares the right to write with the workers that it has forked.
    pub peer: NbdPeer,
    /// The connecting process, if that is such a worker. It may outlive `peer`.
    pub worker: Option<NbdPeer>,
}

impl From<NbdPeer> for ClientPeer {
    fn from(peer: NbdPeer) -> Self {
        Self { peer, worker: None }
    }
}

#[derive(Default)]
pub(crate) struct WriteAccess {
    connected_writers: BTreeMap<ClientId, Writer>,
    connected_workers: BTreeMap<ClientId, Writer>,
    /// They lost their connections without closing them, so they may reconnect and resend writes at any time. An identified
    /// process remains until its first request, because it may abandon a handshake and try again.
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

    /// Earlier versions recorded every process of another PID namespace as unknown, so `peer` may be such a writer.
    pub fn resolve_peer(&self, peer: NbdPeer) -> NbdPeer {
        let has_unknown_writer = self.list_writers().iter().any(|writer| writer.peer == NbdPeer::Unknown);
        if has_unknown_writer && matches!(peer, NbdPeer::ForeignProcess { .. }) { NbdPeer::Unknown } else { peer }
    }

    pub fn find_conflicting_writer(
        &self,
        writer: Writer,
        worker: Option<Writer>,
        is_multi_writer: bool,
    ) -> Option<Writer> {
        if is_multi_writer {
            // A TCP connection that its client has abandoned can still deliver writes, after those of its successor.
            return self.connected_writers.values().copied().find(|other| *other == writer && is_remote(other));
        }
        // The recorded writers had the right to write together.
        let is_recorded = self
            .list_writers()
            .into_iter()
            .any(|other| other.peer.is_identified() && (other == writer || Some(other) == worker));
        let other_absent_writers =
            self.iter_absent_writers().filter(|other| !is_recorded && ![writer, Writer::UNRECORDED].contains(other));
        // A worker whose parent has exited no longer has the identity of its earlier connections.
        let other_clients =
            self.connected_writers.iter().filter(|(id, _)| self.connected_workers.get(id) != Some(&writer));
        other_clients.map(|(_, other)| *other).chain(other_absent_writers).find(|other| !is_same_writer(*other, writer))
    }

    pub fn add_client(&mut self, client_id: ClientId, writer: Writer, worker: Option<Writer>) {
        let is_unconfirmed = self.unconfirmed_clients.iter().any(|id| self.find_writer(*id) == Some(writer));
        if !writer.peer.is_identified() && (self.absent_writers.remove(&writer) || is_unconfirmed) {
            self.unconfirmed_clients.insert(client_id);
        }
        self.connected_writers.insert(client_id, writer);
        self.connected_workers.extend(worker.map(|worker| (client_id, worker)));
    }

    /// A request shows that the client has completed its handshake.
    pub fn record_request(&mut self, client_id: ClientId) {
        if self.absent_writers.is_empty() {
            return;
        }
        let writers = self.connected_writers.get(&client_id).into_iter().chain(self.connected_workers.get(&client_id));
        for writer in writers.filter(|writer| writer.peer.is_identified()) {
            self.absent_writers.remove(writer);
        }
    }

    /// Returns `None` if the client may not write.
    pub fn find_writer(&self, client_id: ClientId) -> Option<Writer> {
        self.connected_writers.get(&client_id).copied()
    }

    /// Returns a client of `peer` that may write.
    pub fn find_client(&self, peer: NbdPeer) -> Option<ClientId> {
        self.connected_writers.iter().find(|(_, writer)| writer.peer == peer).map(|(client_id, _)| *client_id)
    }

    pub fn is_confirmed(&self, client_id: ClientId) -> bool {
        !self.unconfirmed_clients.contains(&client_id)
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
        self.connected_workers.remove(&client_id);
    }

    /// Returns `None` if the client may not write.
    pub fn mark_client_absent(&mut self, client_id: ClientId) -> Option<Writer> {
        let writer = self.connected_writers.remove(&client_id)?;
        self.absent_writers.extend(self.connected_workers.remove(&client_id));
        // On a multi-writer volume, it may have reconnected already.
        let equal_clients = self.connected_writers.iter().filter(|(_, other)| **other == writer).map(|(id, _)| *id);
        if equal_clients.clone().next().is_none() {
            self.absent_writers.insert(writer);
        } else if !writer.peer.is_identified() {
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
        let writers = self
            .iter_absent_writers()
            .chain(self.connected_writers.values().chain(self.connected_workers.values()).copied());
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
        CLIENT_IDS.into_iter().for_each(|client_id| access.add_client(client_id, WRITER, None));
        access
    }

    fn build_process(pid: i32) -> Writer {
        Writer { peer: NbdPeer::Process { pid, start_id: 1 }, lock_token: None }
    }

    #[test]
    fn keep_absent_process_until_its_first_request() {
        for has_request in [false, true] {
            let mut access = WriteAccess::new([build_process(1)]);
            access.add_client(CLIENT_IDS[0], build_process(1), None);
            if has_request {
                access.record_request(CLIENT_IDS[0]);
            }
            access.remove_client(CLIENT_IDS[0]);
            assert_eq!(access.has_absent_writers(), !has_request);
        }
    }

    #[test]
    fn readmit_each_absent_worker_with_or_without_its_parent() {
        let [parent, first_worker, second_worker, other] = [1, 2, 3, 4].map(build_process);
        let mut access = WriteAccess::new([parent, first_worker, second_worker]);
        for (client_id, worker) in CLIENT_IDS.into_iter().zip([first_worker, second_worker]) {
            assert!(access.find_conflicting_writer(other, None, false).is_some());
            assert_eq!(access.find_conflicting_writer(parent, Some(worker), false), None);
            access.add_client(client_id, parent, Some(worker));
            access.record_request(client_id);
            assert_eq!(access.find_conflicting_writer(worker, None, false), None);
            access.remove_client(client_id);
        }
        assert_eq!(access.list_writers(), []);
    }

    #[test]
    fn readmit_foreign_process_that_an_earlier_version_recorded_as_unknown() {
        let access = WriteAccess::new([WRITER]);
        let peer = access.resolve_peer(NbdPeer::ForeignProcess { kernel_boot_id: 1, pidfd_inode: 1 });
        assert_eq!(access.find_conflicting_writer(Writer { peer, ..WRITER }, None, false), None);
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
