//! Creates, retires and deletes replicas.

mod quarantine;
mod wal_erasure;

use std::mem::take;
use std::rc::Rc;

use tervol_protocol::{Lsn, ReplicaId};

pub(crate) use self::wal_erasure::WalEraser;
use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::io::{HolePuncher, Io, OpenFiles};
use crate::manifest::{ManifestContent, ManifestEntry, ManifestWriter};
use crate::metadata::ReplicaMetadata;
use crate::replica::{DiskReplica, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::SpaceAccount;
use crate::wal::{EntryId, Wal, WalEntry, WalTicket};
use crate::write::LogWriter;

pub(crate) struct Lifecycle {
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    open_files: Rc<OpenFiles>,
    io: Rc<Io>,
    puncher: Rc<HolePuncher>,
    log: Rc<LogWriter>,
    manifest: Rc<ManifestWriter>,
    checkpointer: Rc<Checkpointer>,
}

impl Lifecycle {
    pub fn new(
        context: &StoreContext,
        log: Rc<LogWriter>,
        manifest: Rc<ManifestWriter>,
        checkpointer: Rc<Checkpointer>,
    ) -> Rc<Self> {
        let StoreContext { runtime, wal, space, replicas, open_files, io, puncher, .. } = context.clone();
        Rc::new(Self { runtime, wal, space, replicas, open_files, io, puncher, log, manifest, checkpointer })
    }

    /// Leaves an existing replica unchanged.
    pub fn create_replica(&self, metadata: ReplicaMetadata) -> WalTicket {
        if self.replicas.find_public(metadata.replica_id).is_some() {
            return self.wal.get_status().last_ticket;
        }

        let mut candidates = (0..).map(|attempt: u64| ReplicaId(metadata.replica_id.0 ^ attempt.reverse_bits()));
        let id = candidates
            .find(|id| self.replicas.find_by_id(*id).is_none() && self.open_files.list_unopenable_files(*id).is_empty())
            .expect("an ID is unused");
        let replica = self.replicas.insert_replica(id, ReplicaState::new(metadata.clone()));
        self.replicas.change_replica(&replica, ReplicaState::initialize_chunks);
        self.replicas.link_clone(&replica);
        self.replicas.publish_replica(replica);
        self.log.log_entry(id, WalEntry::Create(Box::new(metadata)))
    }

    pub fn delete_replica(self: &Rc<Self>, replica: Rc<DiskReplica>) -> WalTicket {
        self.log.flush_queued_writes(&replica);
        if replica.has_clones() {
            self.log.queue_commit_marker(replica.id);
            self.retire_replica(&replica);
            return self.log.log_entry(replica.id, WalEntry::Retire);
        }
        let ticket = self.log.log_entry(replica.id, WalEntry::Delete);
        let last_entry = self.wal.get_status().get_last_entry();
        self.remove_replica(replica, last_entry);
        ticket
    }

    /// The manifest entry replaces the WAL pin, because a tail that passes the pin is written together with it.
    pub fn remove_replica(self: &Rc<Self>, replica: Rc<DiskReplica>, last_entry: EntryId) {
        self.replicas.remove_replica(&replica);
        let content = ManifestContent::Deleted { expiry_position: None };
        self.manifest.modify_manifest(|manifest| {
            manifest.replicas.insert(replica.id, ManifestEntry { last_entry, content });
            manifest.retired_ids.remove(&replica.id);
        });
        self.start_file_removal(replica.id, Some(replica));
    }

    /// Keeps the files of the deleted `replica` for its clones.
    pub fn retire_replica(&self, replica: &DiskReplica) {
        self.replicas.hide_replica(replica);
        self.manifest.modify_manifest(|manifest| manifest.retired_ids.insert(replica.id));
        self.replicas.change_replica(replica, |state| {
            state.metadata.is_retired = true;
            state.reset_count += 1;
            state.deletion_count += 1;
            state.truncate_log(Lsn(0));
            state.map.mark_all_garbage();
        });
    }

    /// Removes all files of `replica_id`, after the tasks of `replica` have ended and its deletion is durable.
    pub fn start_file_removal(self: &Rc<Self>, replica_id: ReplicaId, replica: Option<Rc<DiskReplica>>) {
        self.open_files.start_removal(replica_id);
        self.space.mark_changed(replica_id);
        self.runtime.spawn_task(self.clone().remove_files(replica_id, replica));
    }

    async fn remove_files(self: Rc<Self>, replica_id: ReplicaId, replica: Option<Rc<DiskReplica>>) {
        if let Some(replica) = replica {
            replica.wait_for_tasks().await;
            self.manifest.commit_manifest().await;
            self.replicas.unlink_clone(&replica);
            let content = replica.update_state(|state| (take(&mut state.map), take(&mut state.dirty_blocks)));
            self.io.compute(move || drop(content)).await;
        }
        let mut files = self.open_files.list_files();
        files.retain(|file| file.get_replica_id() == Some(replica_id));
        for file in files {
            self.puncher.remove_file(file).await;
        }
        self.open_files.finish_removal(replica_id);
        self.space.mark_changed(replica_id);
    }
}
