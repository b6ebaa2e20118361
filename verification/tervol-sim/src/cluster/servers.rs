//! Server processes and the faults of their disks.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rand::prelude::*;
use tervol_protocol::{BootId, DiskId, ReplicaId, Timestamp, VolumeId};
use tervol_server::{Counters, ReplicaSnapshot, ServerError, ServerOptions};
use tervol_storage::{DiskOperation, FileName, MemoryDisk, PAGE_SIZE, Store, StoreError};

use super::{Event, Input, Simulation, advance_node};
use crate::audit::Audit;
use crate::cpu_costs::{ITERATION_COST, compute_disk_cost, compute_message_cost};
use crate::disk::{CAPACITY_BYTES, SimulatedDisk};
use crate::disk_throttle::DiskThrottle;
use crate::scheduler::sample_duration;
use crate::server_process::ServerProcess;
use crate::write_fault::{DamagedRange, WriteFault};
use crate::{Address, DiskSnapshot, FileKind, Violation, WriteFaultKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// Connections are reset, and unflushed writes stay in the host's volatile cache.
    Process,
    /// The node falls silent, and unflushed writes are lost, torn or reordered.
    PowerLoss,
}

pub(super) struct Server {
    pub core: Option<ServerProcess>,
    pub boot_id: BootId,
    boot_count: u64,
    /// Replaces that of the configuration.
    failure_timeout: Option<Duration>,
    /// By shard. They divide one disk.
    pub disks: Vec<SimulatedDisk>,
    /// `None` is unlimited.
    capacity_bytes: Option<u64>,
    pub throttle: DiskThrottle,
    latency_factor: u32,
    /// When the disk was last wiped or rolled back.
    pub replacement_time: Option<Duration>,
    /// The controllers' record proves that replacement, and the server has not registered since.
    pub has_unregistered_old_disk: bool,
    /// The disk may have flipped bits or unreadable sectors, which the checks then tolerate if the server detects them.
    pub is_corrupted: bool,
    pub start_time: Duration,
    /// Injected damage has destroyed both manifest copies of an unused shard 0, so the server registers another disk ID.
    pub has_lost_disk_id: bool,
    /// The server never returns.
    pub is_destroyed: bool,
}

impl Server {
    pub fn new(shard_count: usize) -> Self {
        Self {
            core: None,
            boot_id: BootId(0),
            boot_count: 0,
            failure_timeout: None,
            disks: (0..shard_count).map(|_| SimulatedDisk::new()).collect(),
            capacity_bytes: None,
            throttle: DiskThrottle::default(),
            latency_factor: 1,
            replacement_time: None,
            has_unregistered_old_disk: false,
            is_corrupted: false,
            start_time: Duration::ZERO,
            has_lost_disk_id: false,
            is_destroyed: false,
        }
    }

    /// A simulated server never changes its shard count.
    pub fn get_shard(&self, volume_id: VolumeId) -> usize {
        volume_id.get_shard_key().get_index() % self.disks.len()
    }

    pub fn get_disk(&self, volume_id: VolumeId) -> &SimulatedDisk {
        &self.disks[self.get_shard(volume_id)]
    }

    pub fn find_store(&self, volume_id: VolumeId) -> Option<&Store> {
        self.core.as_ref()?.iter_cores().nth(self.get_shard(volume_id))?.get_store()
    }

    /// Returns whether a write or flush of the current boot returned EIO.
    pub fn has_disk_failed(&self) -> bool {
        self.disks.iter().any(|disk| disk.has_failed)
    }

    fn get_used_bytes(&self) -> u64 {
        self.disks.iter().map(|disk| disk.content.get_used_bytes()).sum()
    }

    /// Returns the files of `shard`, with the capacity that the other shards leave.
    fn prepare_disk(&mut self, shard: usize) -> &mut SimulatedDisk {
        let get_other_bytes = || self.get_used_bytes() - self.disks[shard].content.get_used_bytes();
        let capacity_bytes =
            self.capacity_bytes.map_or(CAPACITY_BYTES, |bytes| bytes.saturating_sub(get_other_bytes()));
        self.disks[shard].content.set_capacity(capacity_bytes);
        &mut self.disks[shard]
    }
}

impl Simulation {
    /// Does nothing if the server is running or destroyed.
    pub fn start_server(&mut self, server: usize) {
        if self.servers[server].core.is_some() || self.servers[server].is_destroyed {
            return;
        }
        (0..self.servers[server].disks.len()).for_each(|shard| self.observe_recovered_records(server, shard));
        let name = Address::Server(server).to_string();
        let options = ServerOptions {
            disk_quotas: Vec::new(),
            address: format!("{name}:7000"),
            host: name.clone(),
            kernel_boot_id: None,
            rack: name.clone(),
            name,
            boot_id: BootId(self.random.random()),
            new_disk_id: DiskId(self.random.random()),
            failure_timeout: self.servers[server].failure_timeout.unwrap_or(self.config.failure_timeout),
            store: self.config.store.clone(),
            limits: self.config.replication_limits,
            scrub: self.config.scrub,
            shards: self.config.get_shard_options(server),
            pool: Default::default(),
            zone: Default::default(),
        };
        let state = &mut self.servers[server];
        state.boot_id = options.boot_id;
        state.start_time = self.now;
        state.core = Some(ServerProcess::new(options, self.config.batch_delay));
        self.start_process(Address::Server(server));
    }

    /// Applies from the server's next start.
    pub fn set_server_failure_timeout(&mut self, server: usize, failure_timeout: Duration) {
        self.servers[server].failure_timeout = Some(failure_timeout);
    }

    /// A power loss also affects a server whose process is not running.
    pub fn crash_server(&mut self, server: usize, kind: CrashKind) {
        let state = &mut self.servers[server];
        let has_failed = state.has_disk_failed();
        let kind = if has_failed { CrashKind::PowerLoss } else { kind };
        for disk in &mut state.disks {
            disk.has_write_error &= !has_failed;
            disk.interrupt_requests(&mut self.random);
            if kind == CrashKind::PowerLoss {
                disk.content.crash(self.random.random());
            }
        }
        if let Some(core) = state.core.take() {
            state.boot_count += 1;
            self.statistics.add_counters("server", &core.get_counters());
            self.stop_process(Address::Server(server), kind);
        }
    }

    /// Stops the process as SIGTERM does.
    pub fn stop_server(&mut self, server: usize) -> Result<(), crate::Violation> {
        let cores = self.servers[server].core.iter_mut().flat_map(ServerProcess::iter_cores_mut);
        cores.for_each(|core| _ = core.poll_stop());
        self.run_for(self.config.failure_timeout / 5)?;
        self.crash_server(server, CrashKind::PowerLoss);
        Ok(())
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
        self.servers[server].core.as_ref().map(ServerProcess::get_counters).unwrap_or_default()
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
        let mut contents: Vec<_> = self.servers[server].disks.iter().map(|disk| disk.content.clone()).collect();
        contents.iter_mut().for_each(MemoryDisk::discard_unflushed_changes);
        DiskSnapshot { contents, is_corrupted: self.servers[server].is_corrupted }
    }

    /// Kills the server and replaces its data directory.
    pub fn restore_disk(&mut self, server: usize, snapshot: &DiskSnapshot) {
        self.crash_server(server, CrashKind::Process);
        trace!(self, "FAULT replace the disk of server-{server}");
        self.servers[server].has_unregistered_old_disk = self.is_rollback_detectable(server, snapshot);
        let state = &mut self.servers[server];
        for (disk, content) in state.disks.iter_mut().zip(&snapshot.contents) {
            disk.content = content.clone();
            disk.content.close_files();
            disk.flipped_offsets.clear();
        }
        state.replacement_time = Some(self.now);
        state.capacity_bytes = None;
        if snapshot.is_corrupted {
            state.is_corrupted = true;
        }
    }

    /// Kills the server and empties its data directory.
    pub fn wipe_disk(&mut self, server: usize) {
        let contents = vec![MemoryDisk::new(CAPACITY_BYTES); self.servers[server].disks.len()];
        self.restore_disk(server, &DiskSnapshot { contents, is_corrupted: false });
    }

    /// Returns whether the controllers' committed record proves that `snapshot` is old, even after further restarts.
    pub(crate) fn is_rollback_detectable(&self, server: usize, snapshot: &DiskSnapshot) -> bool {
        (0..).zip(&snapshot.contents).any(|(shard, content)| self.is_shard_rollback_detectable(server, shard, content))
    }

    fn is_shard_rollback_detectable(&self, server: usize, shard: usize, content: &MemoryDisk) -> bool {
        const MARGIN_BYTES: u64 = 16 * PAGE_SIZE as u64;
        let name = Address::Server(server).to_string();
        let Ok(Audit { recovery, .. }) = Audit::open(content.clone(), &self.config.store) else {
            return false;
        };
        self.get_cluster_state().get_servers().values().map(|record| &record.registration).any(|recorded| {
            recorded.name == name
                && (!recovery.recent_boot_ids.contains(&recorded.boot_id)
                    || recovery.wal_position + MARGIN_BYTES < recorded.wal_positions.get_position(shard))
        })
    }

    /// Requests that match `predicate` do not complete until [`Self::resume_disk`], and a crash discards them.
    pub fn stall_disk(&mut self, server: usize, predicate: impl Fn(&DiskOperation) -> bool + 'static) {
        trace!(self, "FAULT stall the disk of server-{server}");
        let predicate = std::rc::Rc::new(predicate);
        self.servers[server].disks.iter_mut().for_each(|disk| disk.stall_predicate = Some(predicate.clone()));
    }

    /// Ends a stall or a slowdown.
    pub fn resume_disk(&mut self, server: usize) {
        trace!(self, "FAULT resume the disk of server-{server}");
        self.servers[server].latency_factor = 1;
        for shard in 0..self.servers[server].disks.len() {
            let disk = &mut self.servers[server].disks[shard];
            disk.stall_predicate = None;
            for request_id in std::mem::take(&mut disk.stalled_requests) {
                self.schedule_disk_completion(server, shard, request_id, self.now);
            }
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
        let state = &mut self.servers[server];
        state.capacity_bytes = free_bytes.map(|free_bytes| state.get_used_bytes() + free_bytes);
    }

    pub fn get_used_bytes(&self, server: usize) -> u64 {
        self.servers[server].get_used_bytes()
    }

    /// The next write or flush returns EIO. The server must then exit, and loses its unflushed writes.
    pub fn fail_next_write(&mut self, server: usize) {
        trace!(self, "FAULT the next write of server-{server} fails");
        self.servers[server].disks.iter_mut().for_each(|disk| disk.has_write_error = true);
    }

    pub fn fail_next_reads(&mut self, server: usize, read_count: u32) {
        trace!(self, "FAULT the next read_count={read_count} reads of server-{server} fail");
        self.servers[server].disks.iter_mut().for_each(|disk| disk.read_error_count = read_count);
        self.servers[server].is_corrupted = true;
    }

    /// The reads and opens that match `predicate` return EIO until the next call, or until the faults end.
    pub fn fail_disk_operations(&mut self, server: usize, predicate: impl Fn(&DiskOperation) -> bool + 'static) {
        trace!(self, "FAULT some reads or opens of server-{server} fail");
        let predicate = std::rc::Rc::new(predicate);
        self.servers[server].disks.iter_mut().for_each(|disk| disk.error_predicate = Some(predicate.clone()));
        self.servers[server].is_corrupted = true;
    }

    /// In each shard, the next `write_count` writes to files of `file_kind` succeed without reaching their location.
    pub fn inject_write_fault(&mut self, server: usize, kind: WriteFaultKind, file_kind: FileKind, write_count: u32) {
        trace!(
            self,
            "FAULT the next write_count={write_count} writes of server-{server} to {file_kind:?} are {kind:?}"
        );
        for disk in &mut self.servers[server].disks {
            let random = SmallRng::from_rng(&mut self.random);
            disk.write_fault =
                (write_count > 0).then_some(WriteFault { kind, file_kind, remaining_write_count: write_count, random });
        }
    }

    fn record_write_damage(&mut self, server: usize, shard: usize, request_id: u64) {
        while let Some(DamagedRange { file, byte_range, is_misdirected }) =
            self.servers[server].disks[shard].new_damage.pop()
        {
            trace!(self, "FAULT a write damages server-{server} shard={shard} file={file} byte_range={byte_range:?}");
            self.count_state(&format!("write_damage.{:?}", FileKind::from(file)));
            if file == FileName::Wal {
                self.servers[server].disks[shard].last_wal_damage_time = Some(self.now);
            }
            if is_misdirected {
                self.record_crc_collisions(server, shard, file, &byte_range);
            } else if matches!(file, FileName::Data { .. }) {
                let Server { boot_count, disks, .. } = &mut self.servers[server];
                disks[shard].damage_log.record_pending_write((*boot_count, request_id), file, byte_range.clone());
            }
            self.servers[server].disks[shard].damage_log.record_damage(self.now, file, byte_range);
            self.servers[server].is_corrupted = true;
        }
    }

    /// Flips a bit in the last page of the backlog file. Returns false if that file is empty.
    pub fn corrupt_backlog(&mut self, server: usize, volume: usize) -> bool {
        let shard = self.servers[server].get_shard(self.get_volume_config(volume).volume_id);
        let content = &mut self.servers[server].disks[shard].content;
        content
            .list_pages(FileName::Backlog)
            .last()
            .is_some_and(|offset| content.flip_bit(FileName::Backlog, *offset, 0))
    }

    /// Flips a bit of `block` in the data file. Returns false if the block has not been written there yet.
    ///
    /// The checks do not tolerate this damage: promoting or auditing the replica before its repair is a violation.
    pub fn corrupt_block(&mut self, server: usize, volume: usize, block: u64) -> bool {
        self.flip_block_bits(server, volume, block, 1 << 3)
    }

    /// Like [`Self::corrupt_block`], but the block keeps its CRC32C.
    pub fn corrupt_block_keeping_crc(&mut self, server: usize, volume: usize, block: u64) -> bool {
        const REFLECTED_CRC32C_POLYNOMIAL: u64 = 0x1_05ec_76f1;
        self.flip_block_bits(server, volume, block, REFLECTED_CRC32C_POLYNOMIAL)
    }

    fn flip_block_bits(&mut self, server: usize, volume: usize, block: u64, mask: u64) -> bool {
        let Some(replica_id) = self.find_replica_id(server, volume) else { return false };
        trace!(self, "FAULT corrupt block={block} of server-{server}");
        let volume_id = self.get_volume_config(volume).volume_id;
        let state = &mut self.servers[server];
        // Only the running store knows what a rebuild has written since the last checkpoint.
        let lookup = state.find_store(volume_id).map(|store| store.locate_block(replica_id, block));
        let shard = state.get_shard(volume_id);
        let content = &mut state.disks[shard].content;
        let location = match lookup.map(|lookup| std::pin::pin!(lookup).poll(&mut Context::from_waker(Waker::noop()))) {
            Some(Poll::Ready(location)) => location,
            _ => Audit::open(content.clone(), &self.config.store)
                .ok()
                .and_then(|mut audit| audit.locate_block(replica_id, block)),
        };
        let disk = &mut state.disks[shard];
        location.inspect(|&(file, offset)| disk.damage_log.record_damage(self.now, file, offset..offset + 1));
        let content = &mut disk.content;
        let mut bits = (0..64).filter(|bit| mask >> bit & 1 == 1);
        location.is_some_and(|(file, offset)| bits.all(|bit| content.flip_bit(file, offset + 100 + bit / 8, bit as u8)))
    }

    /// Flips a bit in every page of a replica's block table. Returns false if it has none yet.
    pub fn corrupt_table(&mut self, server: usize, volume: usize) -> bool {
        let Some(replica_id) = self.find_replica_id(server, volume) else { return false };
        trace!(self, "FAULT corrupt the table of server-{server}");
        let shard = self.servers[server].get_shard(self.get_volume_config(volume).volume_id);
        let state = &mut self.servers[server];
        let file = FileName::Table { replica_id };
        state.is_corrupted = true;
        let offsets = state.disks[shard].content.list_pages(file);
        offsets.iter().for_each(|offset| _ = state.disks[shard].content.flip_bit(file, offset + 20, 3));
        offsets
            .iter()
            .for_each(|&offset| state.disks[shard].damage_log.record_damage(self.now, file, offset..offset + 1));
        !offsets.is_empty()
    }

    /// Flips a bit in both manifest copies of `shard`.
    pub fn corrupt_manifests(&mut self, server: usize, shard: usize) {
        trace!(self, "FAULT corrupt the manifests of server-{server} shard={shard}");
        let state = &mut self.servers[server];
        state.is_corrupted = true;
        state.disks[shard].damage_log.record_damage(self.now, FileName::Manifest { copy: 0 }, 0..1);
        assert!((0..2).all(|copy| state.disks[shard].content.flip_bit(FileName::Manifest { copy }, 20, 3)));
    }

    /// Makes the checks tolerate damage on the server's disk.
    pub fn tolerate_corruption(&mut self, server: usize) {
        self.servers[server].is_corrupted = true;
    }

    /// Flips a bit in a random file.
    pub fn corrupt_random_page(&mut self, server: usize) {
        let disks = &mut self.servers[server].disks;
        let list_files = |shard: usize| disks[shard].content.list_files().into_iter().map(move |file| (shard, file));
        let files: Vec<_> = (0..disks.len()).flat_map(list_files).collect();
        let Some(&(shard, file)) = files.choose(&mut self.random) else { return };
        let disk = &mut disks[shard];
        let Some(&page_offset) = disk.content.list_pages(file).choose(&mut self.random) else { return };
        // Headers and short structures are at the start of a page.
        let length = if self.random.random() { 64 } else { PAGE_SIZE as u64 };
        let offset = page_offset + self.random.random_range(0..length);
        disk.content.flip_bit(file, offset, self.random.random());
        disk.damage_log.record_damage(self.now, file, offset..offset + 1);
        disk.flipped_offsets.extend(file.get_replica_id().map(|_| (file, offset)));
        self.servers[server].is_corrupted = true;
        trace!(self, "FAULT flip a bit of server-{server} file={file} offset={offset}");
    }

    fn schedule_disk_completion(&mut self, server: usize, shard: usize, request_id: u64, service_time: Duration) {
        let Server { boot_count, latency_factor, .. } = self.servers[server];
        let typical = self.config.disk_latency * latency_factor;
        let max = typical * if self.random.random_bool(0.05) { 16 } else { 2 };
        let time = service_time + sample_duration(&mut self.random, typical / 2, max);
        self.scheduler.schedule_event(time, Event::DiskCompletion { server, shard, boot_count, request_id });
    }

    pub(super) fn complete_disk_request(&mut self, server: usize, shard: usize, boot_count: u64, request_id: u64) {
        let state = &mut self.servers[server];
        if state.boot_count == boot_count
            && let Some(completion) = state.prepare_disk(shard).complete_request(request_id)
        {
            trace!(
                self,
                "disk server-{server} shard={shard} completes request={request_id} error={:?}",
                completion.result.as_ref().err()
            );
            let disk = &mut state.disks[shard];
            disk.failed_read_files.drain(..).for_each(|file| disk.damage_log.record_read_error(self.now, file));
            for DamagedRange { file, byte_range, .. } in disk.overwritten_ranges.drain(..) {
                disk.damage_log.record_damage(self.now, file, byte_range);
            }
            state.core.as_mut().expect("a crash ends the boot").complete_disk_request(shard, completion);
            self.record_write_damage(server, shard, request_id);
            self.servers[server].disks[shard].damage_log.record_completion(self.now, (boot_count, request_id));
            self.schedule_batch(Address::Server(server));
            self.check_replica_deletions(server, shard);
        }
    }

    pub(super) fn advance_server(
        &mut self,
        server: usize,
        now: Timestamp,
        inputs: VecDeque<Input>,
    ) -> Option<Timestamp> {
        let mut cpu_time = ITERATION_COST;
        let (deadline, outputs) = advance_node(self.servers[server].core.as_mut()?, now, &self.node_ids, inputs);
        for output in &outputs {
            if let tervol_protocol::NetworkOutput::Send { message, .. } = output {
                cpu_time += compute_message_cost(message);
            }
        }
        self.sample_segments(server);
        while let Some((shard, request)) = self.servers[server].core.as_ref()?.poll_disk_request() {
            trace!(
                self,
                "disk server-{server} shard={shard} starts request={} {}",
                request.id,
                describe_operation(&request.operation)
            );
            cpu_time += compute_disk_cost(&request.operation);
            let throttle = &mut self.servers[server].throttle;
            let service_time = self
                .config
                .find_disk_limits(&request.operation)
                .map_or(self.now, |limits| throttle.enqueue_operation(self.now, limits, &request.operation));
            if matches!(request.operation, DiskOperation::Write { file: FileName::Backlog, .. }) {
                self.check_backlog_bound(server);
            }
            let request_id = request.id;
            let mut records = Vec::new();
            let disk = self.servers[server].prepare_disk(shard);
            disk.damage_log.record_access(self.now, &request.operation);
            disk.submit_request(&mut self.random, request, |replica_id, record| {
                records.push((replica_id, record.clone()))
            });
            self.record_write_damage(server, shard, request_id);
            records.iter().for_each(|(replica_id, record)| self.observe_record(*replica_id, record));
            self.schedule_disk_completion(server, shard, request_id, service_time);
        }
        if self.config.has_cpu_costs {
            self.get_process(Address::Server(server)).idle_time = self.now + cpu_time;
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
        let Some(error) = state.core.as_ref().and_then(ServerProcess::get_fatal_error) else { return };
        trace!(self, "FAULT server-{server} exits: {error}");
        let is_open_error = matches!(error, ServerError::Open(_));
        let is_out_of_space = matches!(error, ServerError::Open(error) if error.is_out_of_space());
        let is_file_restored =
            matches!(error, ServerError::Disk(StoreError::FileRestored { .. })) && state.is_corrupted;
        if state.has_disk_failed() || is_out_of_space || is_file_restored {
            self.count_state("exits_after_io_error");
            self.crash_server(server, CrashKind::Process);
        } else if is_open_error && state.is_corrupted {
            self.crash_server(server, CrashKind::Process);
            // Read errors pass, but flipped bits stay.
            if self.servers[server]
                .disks
                .iter()
                .any(|disk| Audit::open(disk.content.clone(), &self.config.store).is_err())
            {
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
