//! The entry point of every record.

use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{Record, RecordBody, ReplicaId};

use super::queue::LogWriter;
use crate::context::StoreContext;
use crate::geometry::get_regions;
use crate::index::GroupCache;
use crate::io::{Io, OpenFiles, Throttle};
use crate::options::StoreOptions;
use crate::replica::{
    DiskReplica, LogWrite, PendingRecord, Redirect, ReplicaRegistry, ReplicaState, Stream, WriteTicket,
};
use crate::runtime::Runtime;
use crate::space::SpaceAccount;

pub(crate) struct Appender {
    pub(super) options: Rc<StoreOptions>,
    pub(super) runtime: Rc<Runtime>,
    pub(super) space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    throttle: Rc<Throttle>,
    pub(super) open_files: Rc<OpenFiles>,
    pub(super) io: Rc<Io>,
    groups: Rc<GroupCache>,
    pub(super) log: Rc<LogWriter>,
}

impl Appender {
    pub fn new(context: &StoreContext, groups: Rc<GroupCache>, log: Rc<LogWriter>) -> Rc<Self> {
        let StoreContext { options, runtime, space, replicas, throttle, open_files, io, .. } = context.clone();
        Rc::new(Self { options, runtime, space, replicas, throttle, open_files, io, groups, log })
    }

    /// Queues `record` for the WAL. The data of a large write goes to chunks first.
    pub fn append_record(self: &Rc<Self>, replica: &Rc<DiskReplica>, record: Arc<Record>) -> WriteTicket {
        if let RecordBody::Write { first_block, payload } = &record.body {
            let regions = get_regions(&(*first_block..first_block + payload.get_block_count()));
            regions.for_each(|region| self.groups.prefetch_region(replica, region));
        }
        let redirect = replica.modify_state(|state| self.place_data(replica.id, state, &record));
        if let Some(redirect) = &redirect {
            self.throttle.record_foreground_request();
            // The record may be dropped before its chunks are written, and the pin then delays their reuse.
            let pin = replica.pin_files();
            redirect.pin_sequence.set(pin.get_sequence());
            let write = self.clone().write_redirect(pin, record.clone(), redirect.clone());
            self.replicas.spawn_replica_task(replica, write);
        }
        self.log.queue_write(replica, LogWrite::Append(PendingRecord { record, redirect }))
    }

    /// Updates the sequential streams. Returns `None` if the WAL carries all data of `record`, which is the usual case.
    fn place_data(&self, replica_id: ReplicaId, state: &mut ReplicaState, record: &Record) -> Option<Rc<Redirect>> {
        let continued_stream = state.streams.take_continued_stream(record);
        let RecordBody::Write { first_block, payload } = &record.body else { return None };
        if self.is_redirect_candidate(payload.data.len()) {
            return self.plan_redirect(replica_id, state, record, continued_stream);
        }
        if let Some(stream) = continued_stream {
            let blocks = stream.blocks.start..first_block + payload.get_block_count();
            state.streams.insert_stream(Stream { blocks, open_chunk: None });
        }
        None
    }
}
