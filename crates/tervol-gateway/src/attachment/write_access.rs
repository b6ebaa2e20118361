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
    /// They lost their connections without closing them, so they may reconnect and resend writes at any time. The values
    /// count those connections, which matters only for an identified process.
    absent_writers: BTreeMap<Writer, usize>,
    /// Each replaces a lost connection of its process at its first request. Until then it may abandon its handshake.
    returning_clients: BTreeSet<ClientId>,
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
    let is_same_process = left == right && left.peer.is_identified();
    !is_remote(&left) && !is_remote(&right) && (is_cooperating || is_same_process)
}

impl WriteAccess {
    /// `absent_writers` has one item for each lost connection.
    pub fn new(absent_writers: impl IntoIterator<Item = Writer>) -> Self {
        let mut access = Self::default();
        absent_writers.into_iter().for_each(|writer| *access.absent_writers.entry(writer).or_default() += 1);
        access
    }

    /// Replaces an earlier version's record of the absent `writer`, which lacks the PID namespace.
    pub fn upgrade_record(&mut self, writer: Writer) {
        let is_match = |other: &Writer| other.lock_token == writer.lock_token && writer.peer.matches_record(other.peer);
        let counts = self.absent_writers.extract_if(.., |other, _| is_match(other)).map(|(_, count)| count);
        if let Some(connection_count) = counts.max() {
            self.absent_writers.insert(writer, connection_count);
        }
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
        if is_recorded {
            return None;
        }
        // A client over TLS is identified by its name and address alone.
        let is_replaced = |other: &Writer| *other == Writer::UNRECORDED || *other == writer && is_remote(other);
        let other_absent_writers = self.iter_absent_writers().filter(|other| !is_replaced(other));
        // A worker whose parent has exited no longer has the identity of its earlier connections.
        let other_clients =
            self.connected_writers.iter().filter(|(id, _)| self.connected_workers.get(id) != Some(&writer));
        other_clients.map(|(_, other)| *other).chain(other_absent_writers).find(|other| !is_same_writer(*other, writer))
    }

    /// Returns whether the client is, or may be, one of [`Self::list_writers`].
    pub fn may_be_listed_writer(&self, writer: Writer, worker: Option<Writer>) -> bool {
        self.list_writers().into_iter().any(|other| {
            other == writer || Some(other) == worker || other == Writer::UNRECORDED || is_same_writer(other, writer)
        })
    }

    pub fn add_client(&mut self, client_id: ClientId, writer: Writer, worker: Option<Writer>) {
        let is_unconfirmed = self.unconfirmed_clients.iter().any(|id| self.find_writer(*id) == Some(writer));
        if !writer.peer.is_identified() && (self.absent_writers.remove(&writer).is_some() || is_unconfirmed) {
            self.unconfirmed_clients.insert(client_id);
        }
        if worker.iter().chain([&writer]).any(|writer| self.absent_writers.contains_key(writer)) {
            self.returning_clients.insert(client_id);
        }
        self.connected_writers.insert(client_id, writer);
        self.connected_workers.extend(worker.map(|worker| (client_id, worker)));
    }

    pub fn is_returning(&self, client_id: ClientId) -> bool {
        self.returning_clients.contains(&client_id)
    }

    /// A request shows that the client has completed its handshake.
    pub fn record_request(&mut self, client_id: ClientId) {
        if !self.returning_clients.remove(&client_id) {
            return;
        }
        let writers = self.connected_writers.get(&client_id).into_iter().chain(self.connected_workers.get(&client_id));
        for writer in writers.filter(|writer| writer.peer.is_identified()) {
            self.absent_writers.entry(*writer).and_modify(|count| *count = count.saturating_sub(1));
        }
        self.absent_writers.retain(|_, count| *count > 0);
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
        self.absent_writers.remove(&Writer::UNRECORDED).is_some()
    }

    pub fn remove_client(&mut self, client_id: ClientId) {
        if self.unconfirmed_clients.remove(&client_id) {
            self.mark_client_absent(client_id);
        }
        self.connected_writers.remove(&client_id);
        self.connected_workers.remove(&client_id);
        self.returning_clients.remove(&client_id);
    }

    /// Returns `None` if the client may not write.
    pub fn mark_client_absent(&mut self, client_id: ClientId) -> Option<Writer> {
        let writer = self.connected_writers.remove(&client_id)?;
        if writer.peer.is_identified() {
            let lost_count = usize::from(!self.returning_clients.remove(&client_id));
            for writer in self.connected_workers.remove(&client_id).into_iter().chain([writer]) {
                self.absent_writers.entry(writer).and_modify(|count| *count += lost_count).or_insert(1);
            }
            return Some(writer);
        }
        // On a multi-writer volume, it may have reconnected already.
        let equal_clients = self.connected_writers.iter().filter(|(_, other)| **other == writer).map(|(id, _)| *id);
        if equal_clients.clone().next().is_none() {
            self.absent_writers.insert(writer, 1);
        } else {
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
        self.absent_writers.contains_key(&Writer::UNRECORDED)
    }

    /// Repeats a writer for each of its lost connections.
    pub fn iter_absent_writers(&self) -> impl Iterator<Item = Writer> {
        self.absent_writers.iter().flat_map(|(writer, count)| std::iter::repeat_n(*writer, *count))
    }

    /// Returns the writer and any worker of each open connection that no lost one already accounts for.
    fn iter_established_writers(&self) -> impl Iterator<Item = Writer> {
        let connections = self.connected_writers.iter().chain(&self.connected_workers);
        let is_returning = |id, writer| self.returning_clients.contains(id) && self.absent_writers.contains_key(writer);
        connections.filter(move |(id, writer)| !is_returning(*id, *writer)).map(|(_, writer)| *writer)
    }

    pub fn find_absent_remote_writer(&self) -> Option<Writer> {
        self.iter_absent_writers().find(is_remote)
    }

    /// Returns the writers that are absent after a graceful restart, which closes the connections over TLS.
    pub fn list_writers_absent_after_restart(&self) -> Vec<Writer> {
        let unconfirmed_writers = self.unconfirmed_clients.iter().filter_map(|id| self.find_writer(*id));
        let remote_writers = self.connected_writers.values().copied().filter(is_remote);
        // The successor takes each inherited connection of an absent process for a returning one, and then
        // records a request for those that were established.
        let inherited_writers =
            self.iter_established_writers().filter(|writer| self.absent_writers.contains_key(writer));
        remote_writers.chain(unconfirmed_writers).chain(inherited_writers).chain(self.iter_absent_writers()).collect()
    }

    /// Returns the writers that the gateway's next process must wait for, sorted.
    pub fn list_writers(&self) -> Vec<Writer> {
        let writers = self
            .iter_absent_writers()
            .chain(self.connected_writers.values().chain(self.connected_workers.values()).copied());
        BTreeSet::from_iter(writers).into_iter().collect()
    }

    /// Like [`Self::build_record`], but repeats a writer for each connection that a crash would leave lost.
    pub fn build_connection_record(&self, boot_id: BootId) -> Option<WriterRecord> {
        let mut writers = Vec::from_iter(self.iter_absent_writers().chain(self.iter_established_writers()));
        writers.sort_unstable();
        (!writers.is_empty()).then_some(WriterRecord { writers, boot_id })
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
    fn readmit_writer_beside_connected_one_that_was_recorded_with_it() {
        let [first, second, other] = [1, 2, 3].map(build_process);
        let mut access = WriteAccess::new([first, second]);
        access.add_client(CLIENT_IDS[0], second, None);
        assert_eq!(access.find_conflicting_writer(first, None, false), None);
        assert!(access.find_conflicting_writer(other, None, false).is_some());
    }

    #[test]
    fn count_lost_connections_across_crash_and_reload() {
        let writer = build_process(1);
        let connect_client = |writers: Vec<Writer>, has_request: bool| {
            let mut access = WriteAccess::new(writers);
            access.add_client(CLIENT_IDS[0], writer, None);
            if has_request {
                (0..2).for_each(|_| access.record_request(CLIENT_IDS[0]));
            }
            assert_eq!(access.build_connection_record(BootId(1)).unwrap().writers, [writer; 2]);
            access
        };
        connect_client(vec![writer; 2], false);
        let access = connect_client(vec![writer; 2], true);
        let mut access = connect_client(access.list_writers_absent_after_restart(), true);
        access.remove_client(CLIENT_IDS[0]);
        assert_eq!(access.list_writers(), [writer]);
        access.add_client(CLIENT_IDS[1], writer, None);
        access.record_request(CLIENT_IDS[1]);
        access.remove_client(CLIENT_IDS[1]);
        assert_eq!(access.list_writers(), []);
    }

    #[test]
    fn refuse_process_that_only_resembles_absent_writer() {
        let unidentified = NbdPeer::UnidentifiedProcess { kernel_boot_id: 1 };
        let build_hidden =
            |namespace_inode| NbdPeer::LocalProcess { kernel_boot_id: 1, namespace_inode, pid: 7, start_id: 0 };
        for peers in [
            [NbdPeer::Unknown, NbdPeer::ForeignProcess { kernel_boot_id: 1, pidfd_inode: 1 }],
            [NbdPeer::Unknown, NbdPeer::Unknown],
            [unidentified, unidentified],
            [build_hidden(1), build_hidden(2)],
            [NbdPeer::Process { pid: 7, start_id: 0 }, build_hidden(1)],
        ] {
            let [absent, writer] = peers.map(|peer| Writer { peer, lock_token: None });
            let mut access = WriteAccess::new([absent]);
            access.upgrade_record(writer);
            assert_eq!(access.find_conflicting_writer(writer, None, false), Some(absent));
        }
    }

    #[test]
    fn readmit_process_that_an_earlier_version_recorded_without_its_namespace() {
        for (namespace_inode, start_id) in [(1, 1), (NbdPeer::INITIAL_NAMESPACE_INODE, 0)] {
            let peer = NbdPeer::LocalProcess { kernel_boot_id: 1, namespace_inode, pid: 7, start_id };
            let writer = Writer { peer, lock_token: None };
            let mut access = WriteAccess::new([Writer { peer: NbdPeer::Process { pid: 7, start_id }, ..writer }]);
            access.upgrade_record(writer);
            assert_eq!(access.find_conflicting_writer(writer, None, false), None);
            assert_eq!(access.list_writers(), [writer]);
        }
    }

    #[test]
    fn readmit_process_by_pid_if_earlier_version_recorded_start_time_of_container() {
        let (kernel_boot_id, namespace_inode) = (NbdPeer::compute_unknown_boot_id(), NbdPeer::INITIAL_NAMESPACE_INODE);
        let absent = Writer { peer: NbdPeer::Process { pid: 7, start_id: 1 }, lock_token: None };
        for pid in [7, 8] {
            for peer in [
                NbdPeer::LocalProcess { kernel_boot_id, namespace_inode: 1, pid, start_id: kernel_boot_id },
                NbdPeer::LocalProcess { kernel_boot_id: 1, namespace_inode, pid, start_id: 0 },
            ] {
                let (writer, mut access) = (Writer { peer, lock_token: None }, WriteAccess::new([absent]));
                access.upgrade_record(writer);
                assert_eq!(access.find_conflicting_writer(writer, None, false), (pid != 7).then_some(absent));
            }
        }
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
