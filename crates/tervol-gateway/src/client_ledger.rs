//! Every local connection without a token has an entry until its client closes it or exits, also across restarts of the gateway.
//!
//! An entry has the IDs behind the name that the client has opened, so that its reconnection reaches no later volume, snapshot or
//! bitmap base of that name, and writes after no other writer. The driver stores the entries, and proves the exits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use minicbor::{Decode, Encode};
use tervol_protocol::{ExportIds, ExportName, ProcessId, SnapshotId};

use crate::{ClientHistory, ClientId, ClientPeer, GatewayCore, LostConnection, WriterStamp};

/// Beyond it, the oldest lost connection is forgotten, a read-only one if possible.
const MAX_LOST_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) enum PeerId {
    #[n(0)]
    Process(#[n(0)] ProcessId),
    #[n(1)]
    UnidentifiedProcess,
    /// A ledger has no such entry, but the files of release 0.3.1 do.
    #[n(2)]
    Tls {
        #[n(0)]
        credentials_id: u64,
    },
}

impl From<ClientPeer> for PeerId {
    fn from(peer: ClientPeer) -> Self {
        match peer {
            ClientPeer::Process(process) => Self::Process(process.id),
            ClientPeer::Unidentified => Self::UnidentifiedProcess,
            ClientPeer::Tls(connection) => Self::Tls { credentials_id: connection.credentials_id },
        }
    }
}

/// One connection that is read-only, or writes without a token.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ClientEntry {
    #[n(0)]
    peer_id: PeerId,
    /// The export name without IDs.
    #[n(1)]
    name: String,
    #[n(2)]
    pub ids: ExportIds,
    /// Whether the client's export name had `ids`.
    #[n(3)]
    pub has_stated_ids: bool,
    /// The newest snapshot that can be the base of one of its dirty bitmaps.
    #[n(4)]
    last_base_id: Option<SnapshotId>,
    /// `None` unless the connection writes without a token.
    #[n(5)]
    writer_stamp: Option<WriterStamp>,
    /// Set for a forked worker that writes. Its lost connection is that of its parent too.
    #[n(7)]
    parent_id: Option<ProcessId>,
    /// The processes between the worker and `parent_id`. Each becomes the first ancestor of its workers if its own parent exits.
    #[cbor(n(8), default, skip_if = "Vec::is_empty")]
    intermediate_ids: Vec<ProcessId>,
}

fn format_name_without_ids(name: &ExportName) -> String {
    ExportName { ids: None, ..name.clone() }.to_string()
}

impl ClientEntry {
    /// Returns `None` if the client's export has ended.
    pub fn describe_client(
        core: &GatewayCore,
        client_id: ClientId,
        name: &ExportName,
        peer: ClientPeer,
        intermediate_ids: &[ProcessId],
    ) -> Option<Self> {
        let ids = core.find_export_ids(client_id)?;
        let snapshots = core.find_snapshot_listing(client_id).into_iter().flat_map(|listing| &listing.snapshots);
        let writer_stamp = core.find_writer_stamp(client_id).filter(|_| name.find_token().is_none());
        Some(Self {
            peer_id: peer.into(),
            name: format_name_without_ids(name),
            ids,
            has_stated_ids: name.is_pinned(),
            last_base_id: snapshots.map(|snapshot| snapshot.id).max(),
            writer_stamp,
            parent_id: if let (ClientPeer::Process(process), Some(_)) = (peer, writer_stamp) {
                process.parent_id
            } else {
                None
            },
            intermediate_ids: if writer_stamp.is_some() { intermediate_ids.to_vec() } else { Vec::new() },
        })
    }

    pub fn has_writer_stamp(&self) -> bool {
        self.writer_stamp.is_some()
    }

    /// Returns false only if the connecting client `peer_id` is shown not to be that of this entry. A process writes only under its
    /// own ID. Only a process in the gateway's PID namespace, `namespace_inode`, has the same ID at each connection.
    fn may_have_client(&self, peer_id: PeerId, namespace_inode: Option<u64>) -> bool {
        match (peer_id, self.peer_id) {
            (PeerId::Tls { .. }, _) => false,
            (_, PeerId::Process(recorded))
                if self.has_writer_stamp() || Some(recorded.namespace_inode) == namespace_inode =>
            {
                matches!(peer_id, PeerId::Process(process) if process.is_same_process(recorded))
            }
            _ => !self.has_writer_stamp(),
        }
    }

    /// Returns the client's process, and the forked ancestors of one that writes.
    fn iter_processes(&self) -> impl Iterator<Item = ProcessId> {
        let id = if let PeerId::Process(id) = self.peer_id { Some(id) } else { None };
        id.into_iter().chain(self.intermediate_ids.iter().copied()).chain(self.parent_id)
    }

    /// Returns no process unless the connection writes without a token.
    fn iter_writing_processes(&self) -> impl Iterator<Item = ProcessId> {
        self.iter_processes().filter(|_| self.writer_stamp.is_some())
    }

    /// Whether the connection is writable, and its process or an ancestor is among `processes`: another process and its ancestors.
    fn shares_write_access(&self, processes: &[ProcessId]) -> bool {
        self.iter_writing_processes().any(|own_id| processes.iter().any(|id| own_id.is_same_process(*id)))
    }

    /// Whether the connection has written to the volume called `volume_name`, under its plain name or with any lock token.
    fn is_writer_of_volume(&self, volume_name: &str) -> bool {
        self.writer_stamp.is_some() && self.name.parse::<ExportName>().is_ok_and(|name| name.volume == volume_name)
    }

    fn is_local(&self) -> bool {
        !matches!(self.peer_id, PeerId::Tls { .. })
    }
}

/// All shards of a gateway share one ledger.
#[derive(Default)]
pub struct ClientLedger {
    /// The gateway's PID namespace. `None` if it is unknown.
    namespace_inode: Option<u64>,
    open_entries: BTreeMap<ClientId, ClientEntry>,
    /// The connections that their clients have not closed, oldest first. An entry ends only with its process.
    lost_entries: VecDeque<ClientEntry>,
}

impl ClientLedger {
    /// `saved_entries` are from [`Self::list_entries`] of the previous process. Those connections are lost, except for the
    /// `inherited_entries`, which a reload has kept open.
    pub fn new(
        namespace_inode: Option<u64>,
        saved_entries: Vec<ClientEntry>,
        mut inherited_entries: Vec<ClientEntry>,
    ) -> Self {
        let mut ledger = Self { namespace_inode, ..Self::default() };
        for entry in saved_entries.into_iter().filter(ClientEntry::is_local) {
            match inherited_entries.iter().position(|inherited| *inherited == entry) {
                Some(index) => _ = inherited_entries.swap_remove(index),
                None => ledger.add_lost_entry(entry),
            }
        }
        ledger
    }

    fn add_lost_entry(&mut self, entry: ClientEntry) {
        if !self.lost_entries.contains(&entry) {
            self.lost_entries.push_back(entry);
        }
        if self.lost_entries.len() > MAX_LOST_COUNT {
            let index = self.lost_entries.iter().position(|entry| !entry.has_writer_stamp());
            self.lost_entries.remove(index.unwrap_or(0));
        }
    }

    /// Returns the lost connections that one of `peer_id` may replace.
    fn iter_predecessors(&self, peer_id: PeerId) -> impl Iterator<Item = &ClientEntry> {
        self.lost_entries.iter().filter(move |lost| lost.may_have_client(peer_id, self.namespace_inode))
    }

    /// Returns whether the client of `entry` may be reconnecting to an export that was replaced.
    pub fn is_export_replaced(&self, entry: &ClientEntry) -> bool {
        let has_other_ids =
            |lost: &ClientEntry| lost.name == entry.name && lost.ids != entry.ids && !lost.has_stated_ids;
        !entry.has_stated_ids && self.iter_predecessors(entry.peer_id).any(has_other_ids)
    }

    /// `name` is that of a volume. `processes` are that of `peer` and its forked ancestors.
    pub fn list_lost_connections(
        &self,
        name: &ExportName,
        peer: ClientPeer,
        processes: &[ProcessId],
    ) -> Vec<LostConnection> {
        let text = format_name_without_ids(name);
        let describe_entry = |entry: &ClientEntry| LostConnection {
            ids: entry.ids,
            requires_same_volume: name.ids.is_none() && !entry.has_stated_ids,
            writer_stamp: entry.writer_stamp,
        };
        self.iter_predecessors(peer.into())
            .chain(self.lost_entries.iter().filter(|entry| entry.shares_write_access(processes)))
            .filter(|entry| {
                entry.name == text || ClientHistory::is_enforced_for(name) && entry.is_writer_of_volume(&name.volume)
            })
            .map(describe_entry)
            .collect()
    }

    /// Returns the newest bitmap base that the client of `entry` may get, if it may be reconnecting.
    pub fn find_last_base_id(&self, entry: &ClientEntry) -> Option<SnapshotId> {
        self.iter_predecessors(entry.peer_id)
            .filter(|lost| lost.ids == entry.ids)
            .filter_map(|lost| lost.last_base_id)
            .min()
    }

    /// The process of `entry` is the writer again, and the controllers' record now covers its lost connections.
    pub fn record_writer(&mut self, client_id: ClientId, entry: ClientEntry) {
        let processes = Vec::from_iter(entry.iter_processes());
        self.lost_entries.retain_mut(|lost| {
            let is_earlier_writer = lost.has_writer_stamp() && lost.writer_stamp != entry.writer_stamp;
            // Its parent and the other workers have not reconnected, but it is not their successor.
            if lost.ids == entry.ids && lost.shares_write_access(&processes) {
                lost.writer_stamp = entry.writer_stamp;
            }
            !(is_earlier_writer && lost.ids == entry.ids && lost.may_have_client(entry.peer_id, self.namespace_inode))
        });
        self.insert_client(client_id, entry);
    }

    pub fn insert_client(&mut self, client_id: ClientId, entry: ClientEntry) {
        self.open_entries.insert(client_id, entry);
    }

    pub fn find_entry(&self, client_id: ClientId) -> Option<&ClientEntry> {
        self.open_entries.get(&client_id)
    }

    pub fn mark_connection_lost(&mut self, client_id: ClientId) {
        if let Some(entry) = self.open_entries.remove(&client_id) {
            self.add_lost_entry(entry);
        }
    }

    /// The client has closed the connection. Returns whether that had an entry.
    pub fn remove_client(&mut self, client_id: ClientId) -> bool {
        self.open_entries.remove(&client_id).is_some()
    }

    pub fn list_lost_processes(&self) -> BTreeSet<ProcessId> {
        self.lost_entries.iter().flat_map(ClientEntry::iter_processes).collect()
    }

    /// The driver must have proved the exit of each of `exited_ids`.
    pub fn remove_exited_processes(&mut self, exited_ids: &BTreeSet<ProcessId>) {
        self.lost_entries.retain(|entry| {
            entry.peer_id == PeerId::UnidentifiedProcess || entry.iter_processes().any(|id| !exited_ids.contains(&id))
        });
    }

    pub fn list_entries(&self) -> Vec<ClientEntry> {
        self.lost_entries.iter().chain(self.open_entries.values()).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::encoding::encode_tagged;
    use tervol_protocol::{ClusterId, Revision, VolumeId};

    use super::*;
    use crate::ClientProcess;

    const NAMESPACE_INODE: u64 = 7;

    fn build_process(pid: i32) -> ProcessId {
        ProcessId {
            kernel_boot_id: Some(6),
            namespace_inode: NAMESPACE_INODE,
            pid,
            start_ticks: Some(9),
            pidfd_inode: Some(10),
        }
    }

    fn build_entry(snapshot_id: u64) -> ClientEntry {
        ClientEntry {
            peer_id: PeerId::Process(build_process(1)),
            name: "d@s".into(),
            ids: ExportIds { cluster_id: ClusterId(2), volume_id: VolumeId(3), instance_id: Some(snapshot_id) },
            has_stated_ids: false,
            last_base_id: None,
            writer_stamp: None,
            parent_id: None,
            intermediate_ids: Vec::new(),
        }
    }

    fn restore_ledger(saved_entries: Vec<ClientEntry>) -> ClientLedger {
        ClientLedger::new(Some(NAMESPACE_INODE), saved_entries, Vec::new())
    }

    #[test]
    fn share_lost_connection_between_parent_and_workers() {
        let mut ledger = restore_ledger(Vec::new());
        let parent_id = build_process(1);
        let build_worker = |index| ClientProcess { id: build_process(10 + index), parent_id: Some(parent_id) };
        let record_worker = |ledger: &mut ClientLedger, index, revision| {
            let entry = ClientEntry {
                peer_id: PeerId::Process(build_worker(index).id),
                parent_id: Some(parent_id),
                name: "db".into(),
                writer_stamp: Some(WriterStamp(Some(Revision(revision)))),
                ..build_entry(0)
            };
            ledger.record_writer(ClientId(index as u64), entry)
        };
        let list_stamps = |ledger: &ClientLedger, process: ClientProcess| {
            let processes = Vec::from_iter(process.parent_id.into_iter().chain([process.id]));
            let connections =
                ledger.list_lost_connections(&"db".parse().unwrap(), ClientPeer::Process(process), &processes);
            Vec::from_iter(connections.into_iter().filter_map(|lost| lost.writer_stamp?.0))
        };
        record_worker(&mut ledger, 0, 5);
        ledger.mark_connection_lost(ClientId(0));
        ledger.remove_exited_processes(&[build_worker(0).id].into());
        let child_of_worker = ClientProcess { parent_id: Some(build_worker(0).id), ..build_worker(3) };
        for process in [ClientProcess { id: parent_id, parent_id: None }, build_worker(1), child_of_worker] {
            assert_eq!(list_stamps(&ledger, process), [Revision(5)], "process={process:?}");
        }
        assert_eq!(list_stamps(&ledger, ClientProcess { parent_id: None, ..build_worker(1) }), []);
        record_worker(&mut ledger, 1, 6);
        assert_eq!(list_stamps(&ledger, build_worker(2)), [Revision(6)]);
        ledger.remove_exited_processes(&[build_worker(0).id, parent_id].into());
        assert_eq!(list_stamps(&ledger, build_worker(2)), []);
    }

    #[test]
    fn list_lost_writer_under_each_writable_name_of_its_volume() {
        let entries = [("db+7", Some(WriterStamp(None))), ("other+read-only", None)]
            .map(|(name, writer_stamp)| ClientEntry { name: name.into(), writer_stamp, ..build_entry(0) });
        let ledger = restore_ledger(entries.into());
        let peer = ClientPeer::Process(ClientProcess { id: build_process(1), parent_id: None });
        let connection_counts = ["db+7", "db+8", "db", "db+read-only", "db+force", "other"]
            .map(|name| ledger.list_lost_connections(&name.parse().unwrap(), peer, &[]).len());
        assert_eq!(connection_counts, [1, 1, 1, 0, 0, 0]);
    }

    #[test]
    fn keep_bytes_of_saved_entries() {
        let entries =
            [PeerId::Process(build_process(8)), PeerId::UnidentifiedProcess, PeerId::Tls { credentials_id: 1 }]
                .map(|peer_id| ClientEntry { peer_id, last_base_id: Some(SnapshotId(5)), ..build_entry(4) });
        let suffix = b"\x63d@s\x83\x02\x03\x04\xf4\x05".as_slice();
        let prefixes: [&[u8]; 3] =
            [b"\x85\x82\x00\x81\x85\x06\x07\x08\x09\x0a", b"\x85\x82\x01\x80", b"\x85\x82\x02\x81\x01"];
        assert_eq!(entries.each_ref().map(encode_tagged), prefixes.map(|prefix| [prefix, suffix].concat()));
    }

    #[test]
    fn refuse_replaced_snapshot_after_lost_connection_unless_ids_are_stated() {
        let mut ledger =
            restore_ledger(vec![ClientEntry { peer_id: PeerId::Tls { credentials_id: 1 }, ..build_entry(1) }]);
        ledger.insert_client(ClientId(1), build_entry(1));
        ledger.remove_client(ClientId(1));
        assert!(!ledger.is_export_replaced(&build_entry(2)));
        ledger.insert_client(ClientId(2), build_entry(2));
        ledger.mark_connection_lost(ClientId(2));
        ledger.insert_client(ClientId(3), build_entry(2));
        [2, 3].into_iter().for_each(|id| _ = ledger.remove_client(ClientId(id)));
        assert!(ledger.is_export_replaced(&build_entry(3)));
        for entry in [
            build_entry(2),
            ClientEntry { peer_id: PeerId::Process(build_process(2)), ..build_entry(3) },
            ClientEntry { has_stated_ids: true, ..build_entry(3) },
        ] {
            assert!(!ledger.is_export_replaced(&entry), "entry={entry:?}");
        }
    }
}
