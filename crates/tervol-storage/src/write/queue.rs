//! The path of every log write: it waits in its replica's queue, and then takes its turn at the WAL.
//!
//! A write changes its replica's log only when it enters the WAL, so checkpoints and recovery never see a queued one.
//! A redirected write is ready once its data is durable, and until then delays only the later writes of its replica.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use tervol_flow::{Class, Scheduler, ThroughputWindow};
use tervol_protocol::{ReplicaId, Timestamp};

use super::pacing::{PacedQueue, ReadyWrite};
use crate::context::StoreContext;
use crate::io::{Io, Throttle, create_device_window};
use crate::map::{MapBudget, MapExcess};
use crate::replica::{DiskReplica, LogWrite, ReplicaRegistry, ReplicaState, WriteTicket};
use crate::runtime::Runtime;
use crate::wal::{Wal, WalTicket};

/// A replica that writes less than this per round waits neither for the window nor for the checkpoints. A round of
/// large entries is long, so the quantum must be about their size.
const QUANTUM_BYTES: u32 = 512 << 10;

struct WriteQueue {
    /// The ready writes that have yet to reach `scheduler`, by the cause of their delay.
    paced_queues: Vec<PacedQueue>,
    /// One item per other ready write.
    scheduler: Scheduler<ReplicaId, Rc<DiskReplica>>,
    /// Limit on the WAL entries that are not yet durable, which no later write can overtake.
    window: ThroughputWindow,
    last_ticket: WriteTicket,
    queued_bytes: u64,
    /// The writes in the WAL that have not been reported as durable.
    logged_writes: VecDeque<(WalTicket, WriteTicket)>,
}

impl WriteQueue {
    fn new(paced_queues: Vec<PacedQueue>) -> Self {
        Self {
            paced_queues,
            scheduler: Scheduler::new(QUANTUM_BYTES),
            window: create_device_window(),
            last_ticket: WriteTicket::default(),
            queued_bytes: 0,
            logged_writes: VecDeque::new(),
        }
    }

    fn allocate_ticket(&mut self, queued_bytes: u64) -> WriteTicket {
        self.queued_bytes += queued_bytes;
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    fn push_write(&mut self, write: ReadyWrite) {
        match self.paced_queues.iter_mut().find(|queue| queue.is_delayed(&write)) {
            Some(queue) => queue.push_write(write),
            None => self.scheduler.push(Class::Guest, write.replica.id, write.cost_bytes, write.replica),
        }
    }

    fn remove_replica(&mut self, replica_id: ReplicaId) {
        self.scheduler.retain(|other_id, _| *other_id != replica_id);
        self.paced_queues.iter_mut().for_each(|queue| queue.remove_replica(replica_id));
    }

    fn pop_replica(&mut self, now: Timestamp, wal: &Wal) -> Option<Rc<DiskReplica>> {
        while let Some(write) = self.paced_queues.iter_mut().find_map(|queue| queue.pop_due_write(now)) {
            self.scheduler.push(Class::Guest, write.replica.id, write.cost_bytes, write.replica);
        }
        if self.scheduler.is_empty() {
            return None;
        }
        if wal.get_status().backlog_bytes >= self.window.get_size(now) || wal.is_ahead_of_round(now) {
            let replica = self.scheduler.pop_sparse();
            if replica.is_some() && !self.scheduler.is_empty() {
                wal.mark_urgent();
            }
            return replica;
        }
        self.scheduler.pop()
    }
}

/// Owns the order in which the writes of all replicas enter the WAL.
pub(crate) struct LogWriter {
    pub(super) runtime: Rc<Runtime>,
    pub(super) wal: Rc<Wal>,
    pub(super) map_budget: Rc<MapBudget>,
    pub(super) replicas: Rc<ReplicaRegistry>,
    pub(super) throttle: Rc<Throttle>,
    pub(super) io: Rc<Io>,
    /// When the WAL counts as idle, however much is being read.
    pub(super) witness_deadline: Cell<Timestamp>,
    queue: RefCell<WriteQueue>,
}

impl LogWriter {
    pub fn new(context: &StoreContext) -> Rc<Self> {
        let StoreContext { runtime, wal, space, map_budget, replicas, throttle, io, .. } = context.clone();
        let paced_queues = {
            let map_budget = map_budget.clone();
            vec![
                PacedQueue::new(move |id, size_bytes| space.get_budget().get_write_delay(id, size_bytes)),
                PacedQueue::new(move |id, size_bytes| map_budget.get_write_delay(id, size_bytes)),
            ]
        };
        Rc::new(Self {
            runtime,
            wal,
            map_budget,
            replicas,
            throttle,
            io,
            witness_deadline: Cell::default(),
            queue: WriteQueue::new(paced_queues).into(),
        })
    }

    /// Returns the size of the writes that are not yet durable.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.wal.get_status().backlog_bytes + self.queue.borrow().queued_bytes
    }

    /// Returns when a delayed write next needs a call of [`Self::admit_writes`].
    pub fn find_deadline(&self) -> Option<Timestamp> {
        self.queue.borrow().paced_queues.iter().filter_map(PacedQueue::find_deadline).min()
    }

    /// Must follow the submission of all batches that are possible. A write that waits counts as a guest's request.
    pub fn record_waiting_writes(&self) {
        let is_waiting = !self.wal.has_submitted_batch() && self.get_backlog_bytes() > 0;
        if is_waiting {
            self.throttle.record_foreground_request();
        }
        let has_ready_write = self.wal.has_queued_entry() || !self.queue.borrow().scheduler.is_empty();
        self.throttle.record_wal_state(is_waiting && has_ready_write && !self.map_budget.is_wal_blocked());
    }

    pub(super) fn record_durable_bytes(&self, byte_count: u64) {
        self.queue.borrow_mut().window.record_completion(self.runtime.get_time(), byte_count);
    }

    pub fn queue_write(&self, replica: &Rc<DiskReplica>, write: LogWrite) -> WriteTicket {
        let ticket = self.queue.borrow_mut().allocate_ticket(write.get_size_bytes());
        replica.modify_state(|state| state.queued_writes.push_write(ticket, write));
        self.schedule_writes(replica);
        ticket
    }

    /// Lets the ready writes of `replica` compete for the WAL.
    pub fn schedule_writes(&self, replica: &Rc<DiskReplica>) {
        let schedule_next_write =
            |state: &mut ReplicaState| match state.map_excess.blocks_writes() || state.is_awaiting_source_rewrite {
                true => None,
                false => state.queued_writes.schedule_next_write(),
            };
        while let Some(cost_bytes) = replica.modify_state(schedule_next_write) {
            self.queue.borrow_mut().push_write(ReadyWrite { replica: replica.clone(), cost_bytes });
        }
        self.admit_writes();
    }

    /// Keeps the queued writes of `replica` out of the WAL while `excess` blocks writes.
    pub fn set_map_excess(&self, replica: &Rc<DiskReplica>, excess: MapExcess) {
        if replica.read_state(|state| state.map_excess == excess) {
            return;
        }
        self.queue.borrow_mut().remove_replica(replica.id);
        replica.update_state(|state| {
            state.map_excess = excess;
            state.queued_writes.unschedule_writes();
        });
        self.schedule_writes(replica);
    }

    /// Moves writes into the WAL as far as its window and the pace of the checkpoints allow.
    pub fn admit_writes(&self) {
        loop {
            let Some(replica) = self.queue.borrow_mut().pop_replica(self.runtime.get_time(), &self.wal) else {
                return;
            };
            self.log_next_write(&replica);
        }
    }

    /// Moves all writes of `replica` into the WAL at once. Must precede a reset, a clone or a deletion, which do not queue.
    pub fn flush_queued_writes(&self, replica: &DiskReplica) {
        self.queue.borrow_mut().remove_replica(replica.id);
        let write_count = replica.modify_state(ReplicaState::schedule_all_writes);
        (0..write_count).for_each(|_| self.log_next_write(replica));
    }

    fn log_next_write(&self, replica: &DiskReplica) {
        let (ticket, size_bytes, entry) = self.replicas.change_replica(replica, ReplicaState::dequeue_write);
        let wal_ticket = self.log_entry(replica.id, entry);
        let mut queue = self.queue.borrow_mut();
        queue.queued_bytes -= size_bytes;
        queue.logged_writes.push_back((wal_ticket, ticket));
    }

    /// Returns a ticket for an entry that entered the WAL without queueing.
    pub fn issue_ticket(&self, wal_ticket: WalTicket) -> WriteTicket {
        let mut queue = self.queue.borrow_mut();
        let ticket = queue.allocate_ticket(0);
        queue.logged_writes.push_back((wal_ticket, ticket));
        ticket
    }

    pub fn get_last_ticket(&self) -> WriteTicket {
        self.queue.borrow().last_ticket
    }

    pub fn poll_durable_ticket(&self) -> Option<WriteTicket> {
        let durable_ticket = self.wal.get_status().durable_ticket;
        let logged_writes = &mut self.queue.borrow_mut().logged_writes;
        logged_writes.pop_front_if(|(wal_ticket, _)| *wal_ticket <= durable_ticket).map(|(_, ticket)| ticket)
    }

    /// Returns the ticket before the first one that `poll_durable_ticket` has not returned.
    #[cfg(feature = "test-util")]
    pub fn find_polled_prefix(&self) -> WriteTicket {
        let queue = self.queue.borrow();
        let replicas = self.replicas.list_all();
        let logged_tickets = queue.logged_writes.iter().map(|(_, ticket)| *ticket);
        let first_ticket =
            replicas.iter().filter_map(|replica| replica.find_first_queued_ticket()).chain(logged_tickets).min();
        first_ticket.map_or(queue.last_ticket, |ticket| WriteTicket(ticket.0 - 1))
    }
}
