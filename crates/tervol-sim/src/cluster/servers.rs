//! Server processes and the faults of their disks.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rand::prelude::*;
use tervol_protocol::{BootId, DiskId, ReplicaId, Timestamp};
use tervol_server::{Counters, ReplicaSnapshot, ServerCore, ServerError, ServerOptions};
use tervol_storage::{DiskOperation, DiskQueue, FileName, MemoryDisk, PAGE_SIZE};

use super::{Event, Input, Simulation, advance_node};
use crate::audit::Audit;
use crate::disk::{CAPACITY_BYTES, SimulatedDisk};
use crate::scheduler::sample_duration;
use crate::{Address, DiskSnapshot, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// Connections are reset, and unflushed writes stay in the host's volatile cache.
    Process,
    /// The node falls silent, and unflushed writes are lost, torn or reordered.
    PowerLoss,
}

pub(super) struct Server {
    pub core: Option<ServerCore>,
    pub boot_id: BootId,
    boot_count: u64,
    queue: DiskQueue,
    pub disk: SimulatedDisk,
    latency_factor: u32,
    /// When the disk was last wiped or rolled back.
    pub replacement_time: Option<Duration>,
    /// The disk may have flipped bits or unreadable sectors, which the checks then tolerate if the server detects them.
    pub is_corrupted: bool,
    /// All replicas were repaired after such a fault. A source may still have a lost table page that no replica reads.
    pub was_repaired: bool,
    /// The server never returns.
    pub is_destroyed: bool,
}

impl Server {
    pub fn new() -> Self {
        Self {
            core: None,
            boot_id: BootId(0),
            boot_count: 0,
            queue: DiskQueue::new(),
            disk: SimulatedDisk::new(),
            latency_factor: 1,
            replacement_time: None,
            is_corrupted: false,
            was_repaired: false,
            is_destroyed: false,
        }
    }
}

impl Simulation {
    /// Does nothing if the server is running or destroyed.
    pub fn start_server(&mut self, server: usize) {
        if self.servers[server].core.is_some() || self.servers[server].is_destroyed {
            return;
        }
        self.observe_recovered_records(server);
        let name = Address::Server(server).to_string();
        let options = ServerOptions {
            address: format!("{name}:7000"),
            host: name.clone(),
            rack: name.clone(),
            name,
            boot_id: BootId(self.random.random()),
            new_disk_id: DiskId(self.random.random()),
            failure_timeout: self.config.failure_timeout,
            store: self.config.store.clone(),
            limits: self.config.replication_limits,
            scrub: self.config.scrub,
        };
        let state = &mut self.servers[server];
        (state.boot_id, state.queue) = (options.boot_id, DiskQueue::new());
        state.core = Some(ServerCore::new(options, state.queue.clone()));
        self.start_process(Address::Server(server));
    }

    /// A power loss also affects a server whose process is not running.
    pub fn crash_server(&mut self, server: usize, kind: CrashKind) {
        let state = &mut self.servers[server];
        let kind = if state.disk.has_failed { CrashKind::PowerLoss } else { kind };
        state.disk.interrupt_requests(&mut self.random);
        if kind == CrashKind::PowerLoss {
            state.disk.content.crash(self.random.random());
        }
        if let Some(core) = state.core.take() {
            state.boot_count += 1;
            self.statistics.add_counters("server", &core.get_counters());
            self.stop_process(Address::Server(server), kind);
        }
    }

    pub fn restart_server(&mut self, server: usize, kind: CrashKind) {
        self.crash_server(server, kind);
        self.start_server(server);
    }

    /// Stops the server for good.
    pub fn destroy_server(&mut self, server: usize) {
        self.wipe_disk(server);
        self.servers[server].is_destroyed = true;
    }

    /// The counters of the running process.
    pub fn get_server_counters(&self, server: usize) -> Counters {
        self.servers[server].core.as_ref().map(ServerCore::get_counters).unwrap_or_default()
    }

    /// Returns `None` unless the server runs a replica of `volume`.
    pub fn inspect_replica(&self, server: usize, volume: usize) -> Option<ReplicaSnapshot> {
        let volume_id = self.get_volume_config(volume).volume_id;
        let replicas = self.servers[server].core.as_ref()?.inspect_replicas();
        replicas.into_iter().find(|replica| replica.header.volume_id == volume_id)
    }

    /// The replica that the committed config assigns to the server.
    pub fn find_replica_id(&self, server: usize, volume: usize) -> Option<ReplicaId> {
        let mut locations = self.get_volume_config(volume).iter_locations();
        locations.find(|location| self.find_server(location) == server).map(|location| location.replica_id)
    }

    /// Copies the flushed content of the disk.
    pub fn snapshot_disk(&self, server: usize) -> DiskSnapshot {
        let mut content = self.servers[server].disk.content.clone();
        content.discard_unflushed_changes();
        DiskSnapshot { content, is_corrupted: self.servers[server].is_corrupted }
    }

    /// Kills the server and replaces its data directory.
    pub fn restore_disk(&mut self, server: usize, snapshot: &DiskSnapshot) {
        self.crash_server(server, CrashKind::Process);
        trace!(self, "FAULT replace the disk of server-{server} with used_bytes={}", snapshot.content.get_used_bytes());
        let state = &mut self.servers[server];
        (state.disk.content, state.replacement_time) = (snapshot.content.clone(), Some(self.now));
        state.disk.content.set_capacity(CAPACITY_BYTES);
        state.disk.flipped_offsets.clear();
        state.is_corrupted |= snapshot.is_corrupted;
    }

    /// Kills the server and empties its data directory.
    pub fn wipe_disk(&mut self, server: usize) {
        self.restore_disk(server, &DiskSnapshot { content: MemoryDisk::new(CAPACITY_BYTES), is_corrupted: false });
    }

    /// Returns whether the controllers' committed record proves that `snapshot` is old, even after further restarts.
    pub(crate) fn is_rollback_detectable(&self, server: usize, snapshot: &DiskSnapshot) -> bool {
        const MARGIN_BYTES: u64 = 16 * PAGE_SIZE as u64;
        let name = Address::Server(server).to_string();
        let Ok(Audit { recovery, .. }) = Audit::open(snapshot.content.clone(), &self.config.store) else {
            return false;
        };
        self.get_cluster_state().get_servers().values().map(|record| &record.registration).any(|recorded| {
            recorded.name == name
                && (!recovery.recent_boot_ids.contains(&recorded.boot_id)
                    || recovery.wal_position + MARGIN_BYTES < recorded.wal_position)
        })
    }

    /// Requests that match `predicate` do not complete until [`Self::resume_disk`], and a crash discards them.
    pub fn stall_disk(&mut self, server: usize, predicate: impl Fn(&DiskOperation) -> bool + 'static) {
        trace!(self, "FAULT stall the disk of server-{server}");
        self.servers[server].disk.stall_predicate = Some(Box::new(predicate));
    }

    /// Ends a stall or a slowdown.
    pub fn resume_disk(&mut self, server: usize) {
        trace!(self, "FAULT resume the disk of server-{server}");
        let state = &mut self.servers[server];
        (state.disk.stall_predicate, state.latency_factor) = (None, 1);
        for request_id in std::mem::take(&mut state.disk.stalled_requests) {
            self.schedule_disk_completion(server, request_id);
        }
    }

    pub fn slow_disk(&mut self, server: usize, latency_factor: u32) {
        trace!(self, "FAULT slow the disk of server-{server} by latency_factor={latency_factor}");
        self.servers[server].latency_factor = latency_factor;
    }

    /// Leaves `free_bytes` on the disk, or unlimited space.
    pub fn set_free_space(&mut self, server: usize, free_bytes: Option<u64>) {
        trace!(self, "FAULT server-{server} has free_bytes={free_bytes:?}");
        self.checker.is_no_space_allowed |= free_bytes.is_some();
        let content = &mut self.servers[server].disk.content;
        content.set_capacity(free_bytes.map_or(CAPACITY_BYTES, |free_bytes| content.get_used_bytes() + free_bytes));
    }

    /// The next write or flush returns EIO. The server must then exit, and loses its unflushed writes.
    pub fn fail_next_write(&mut self, server: usize) {
        trace!(self, "FAULT the next write of server-{server} fails");
        self.servers[server].disk.has_write_error = true;
    }

    pub fn fail_next_reads(&mut self, server: usize, read_count: u32) {
        trace!(self, "FAULT the next read_count={read_count} reads of server-{server} fail");
        self.servers[server].disk.read_error_count = read_count;
        self.servers[server].is_corrupted = true;
    }

    /// Flips a bit of `block` in the data file. Returns false if the block has not been written there yet.
    ///
    /// The checks do not tolerate this damage: promoting or auditing the replica before its repair is a violation.
    pub fn corrupt_block(&mut self, server: usize, volume: usize, block: u64) -> bool {
        let Some(replica_id) = self.find_replica_id(server, volume) else { return false };
        trace!(self, "FAULT corrupt block={block} of server-{server}");
        let Server { core, disk: SimulatedDisk { content, .. }, .. } = &mut self.servers[server];
        // Only the running store knows what a rebuild has written since the last checkpoint.
        let lookup = core.as_ref().and_then(ServerCore::get_store).map(|store| store.locate_block(replica_id, block));
        let location = match lookup.map(|lookup| std::pin::pin!(lookup).poll(&mut Context::from_waker(Waker::noop()))) {
            Some(Poll::Ready(location)) => location,
            _ => Audit::open(content.clone(), &self.config.store)
                .ok()
                .and_then(|mut audit| audit.locate_block(replica_id, block)),
        };
        location.is_some_and(|(file, offset)| content.flip_bit(file, offset + 100, 3))
    }

    /// Flips a bit in every page of a replica's block table. Returns false if it has none yet.
    pub fn corrupt_table(&mut self, server: usize, volume: usize) -> bool {
        let Some(replica_id) = self.find_replica_id(server, volume) else { return false };
        trace!(self, "FAULT corrupt the table of server-{server}");
        let (state, file) = (&mut self.servers[server], FileName::Table { replica_id });
        state.is_corrupted = true;
        let offsets = state.disk.content.list_pages(file);
        offsets.iter().for_each(|offset| _ = state.disk.content.flip_bit(file, offset + 20, 3));
        !offsets.is_empty()
    }

    /// Makes the checks tolerate damage on the server's disk.
    pub fn tolerate_corruption(&mut self, server: usize) {
        self.servers[server].is_corrupted = true;
    }

    /// Flips a bit in a random file, except in the last WAL batches, where damage is an undetectable rollback.
    pub fn corrupt_random_page(&mut self, server: usize) {
        let disk = &mut self.servers[server].disk;
        let Some(&file) = disk.content.list_files().choose(&mut self.random) else { return };
        let Some(&page_offset) = disk.content.list_pages(file).choose(&mut self.random) else { return };
        // Headers and short structures are at the start of a page.
        let length = if self.random.random() { 64 } else { PAGE_SIZE as u64 };
        let offset = page_offset + self.random.random_range(0..length);
        if file != FileName::Wal || !disk.is_unwitnessed(offset) {
            disk.content.flip_bit(file, offset, self.random.random());
            disk.flipped_offsets
                .extend(matches!(file, FileName::Data { .. } | FileName::Table { .. }).then_some((file, offset)));
            self.servers[server].is_corrupted = true;
            trace!(self, "FAULT flip a bit of server-{server} file={file} offset={offset}");
        }
    }

    fn schedule_disk_completion(&mut self, server: usize, request_id: u64) {
        let Server { boot_count, latency_factor, .. } = self.servers[server];
        let typical = self.config.disk_latency * latency_factor;
        let max = typical * if self.random.random_bool(0.05) { 16 } else { 2 };
        let time = self.now + sample_duration(&mut self.random, typical / 2, max);
        self.scheduler.schedule_event(time, Event::DiskCompletion { server, boot_count, request_id });
    }

    pub(super) fn complete_disk_request(&mut self, server: usize, boot_count: u64, request_id: u64) {
        let state = &mut self.servers[server];
        if state.boot_count == boot_count
            && let Some(completion) = state.disk.complete_request(request_id)
        {
            trace!(
                self,
                "disk server-{server} completes request={request_id} error={:?}",
                completion.result.as_ref().err()
            );
            state.queue.complete(completion);
            self.schedule_batch(Address::Server(server));
        }
    }

    pub(super) fn advance_server(
        &mut self,
        server: usize,
        now: Timestamp,
        inputs: VecDeque<Input>,
    ) -> Option<Timestamp> {
        let (deadline, outputs) = advance_node(self.servers[server].core.as_mut()?, now, &self.node_ids, inputs);
        while let Some(request) = self.servers[server].queue.poll_request() {
            trace!(
                self,
                "disk server-{server} starts request={} {}",
                request.id,
                describe_operation(&request.operation)
            );
            let (request_id, mut records) = (request.id, Vec::new());
            let disk = &mut self.servers[server].disk;
            disk.submit_request(&mut self.random, request, |replica_id, record| {
                records.push((replica_id, record.clone()))
            });
            records.iter().for_each(|(replica_id, record)| self.observe_record(*replica_id, record));
            self.schedule_disk_completion(server, request_id);
        }
        self.send_outputs(Address::Server(server), outputs);
        self.check_log_bound(server);
        if self.servers[server].core.as_ref()?.get_fatal_error().is_some() {
            self.handle_exit(server);
            return None;
        }
        Some(deadline)
    }

    /// Acts as the supervisor, which restarts the server, and as the operator, who replaces a disk that cannot be opened.
    fn handle_exit(&mut self, server: usize) {
        let state = &self.servers[server];
        let Some(error) = state.core.as_ref().and_then(ServerCore::get_fatal_error) else { return };
        trace!(self, "FAULT server-{server} exits: {error}");
        let is_open_error = matches!(error, ServerError::Open(_));
        let is_out_of_space = matches!(error, ServerError::Open(error) if error.is_out_of_space());
        if state.disk.has_failed || is_out_of_space {
            self.count_state("exits_after_io_error");
            self.crash_server(server, CrashKind::Process);
        } else if is_open_error && state.is_corrupted {
            self.crash_server(server, CrashKind::Process);
            // Read errors pass, but flipped bits stay.
            if Audit::open(self.servers[server].disk.content.clone(), &self.config.store).is_err() {
                self.count_state("unopenable_disks");
                self.wipe_disk(server);
            }
        } else {
            self.report_violation(Violation::UnexpectedExit { server, error: error.to_string() });
        }
        let delay = sample_duration(&mut self.random, self.config.failure_timeout / 4, self.config.failure_timeout * 4);
        let boot_count = self.servers[server].boot_count;
        self.scheduler.schedule_event(self.now + delay, Event::Restart { server, boot_count });
    }

    pub(super) fn restart_exited_server(&mut self, server: usize, boot_count: u64) {
        if self.servers[server].boot_count == boot_count {
            self.start_server(server);
        }
    }
}

fn describe_operation(operation: &DiskOperation) -> String {
    match operation {
        DiskOperation::Read { file, offset, length } => format!("read {file} offset={offset} length={length}"),
        DiskOperation::Write { file, offset, data, .. } => {
            format!("write {file} offset={offset} length={}", data.len())
        }
        DiskOperation::PunchHole { file, offset, length } => format!("punch {file} offset={offset} length={length}"),
        DiskOperation::Flush { file } => format!("flush {file}"),
        DiskOperation::Remove { file } => format!("remove {file}"),
        _ => "other".to_owned(),
    }
}
