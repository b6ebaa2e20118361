//! Random guests: skewed reads, writes and trims, sparse while nothing happens and in bursts around faults.

use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION};

use super::gateways::ClientState;
use super::{Event, Simulation};
use crate::config::choose;
use crate::content::{CELLS_PER_BLOCK, get_block_cells};
use crate::history::OperationKind;
use crate::scheduler::sample_duration;
use crate::{Address, Client, SimulationConfig};

#[derive(Default)]
pub(super) struct Workload {
    is_running: bool,
    /// Hottest first.
    blocks: Vec<u64>,
    guests: Vec<Guest>,
    burst_request_count: usize,
}

/// The user of one volume.
#[derive(Default)]
struct Guest {
    /// The last one is the newest. Earlier ones go on submitting until they notice that they are fenced.
    clients: Vec<Client>,
    remaining_burst: usize,
    step_time: Duration,
    /// The guest does not attach before this time.
    resume_time: Duration,
    /// The volume may be deleted at any time.
    is_retired: bool,
}

impl Workload {
    pub fn new(config: &SimulationConfig, random: &mut SmallRng) -> Self {
        let block_count = config.volume_bytes / BLOCK_BYTES;
        let regions: Vec<_> = (0..random.random_range(1..8))
            .map(|_| random.random_range(0..block_count.div_ceil(BLOCKS_PER_REGION)))
            .collect();
        let sample_block = |_| {
            // Some accesses cross the end of a region or touch the end of the volume.
            let index = match random.random_range(0..4) {
                0 => BLOCKS_PER_REGION - random.random_range(1..3),
                1 => random.random_range(0..8),
                _ => random.random_range(0..BLOCKS_PER_REGION),
            };
            (choose(random, &regions) * BLOCKS_PER_REGION + index).min(block_count - 1)
        };
        let blocks = (0..config.workload.block_count).map(sample_block).collect();
        Self { blocks, guests: (0..config.volume_count).map(|_| Guest::default()).collect(), ..Self::default() }
    }
}

impl Simulation {
    /// Starts one guest per volume. Each attaches its volume whenever it has no connection, by force if necessary.
    pub fn start_workload(&mut self) {
        self.workload.is_running = true;
        self.start_burst(2 * self.config.workload.block_count);
    }

    /// Returns the number of a future volume. Its guest starts once it has a primary.
    pub(super) fn add_guest(&mut self) -> usize {
        self.workload.guests.push(Guest::default());
        self.workload.guests.len() - 1
    }

    /// Volumes are numbered below this count, whether they exist or not.
    pub(crate) fn count_guests(&self) -> usize {
        self.workload.guests.len()
    }

    pub(crate) fn is_volume_usable(&self, volume: usize) -> bool {
        !self.workload.guests[volume].is_retired && self.find_volume_config(volume).is_some_and(|config| !config.is_new)
    }

    pub(crate) fn list_usable_volumes(&self) -> Vec<usize> {
        (0..self.count_guests()).filter(|volume| self.is_volume_usable(*volume)).collect()
    }

    pub(crate) fn suspend_guest(&mut self, volume: usize, duration: Duration) {
        self.disconnect_guest(volume);
        self.workload.guests[volume].resume_time = self.now + duration;
        self.schedule_step(volume, duration);
    }

    /// Ends the guest for good, so that its volume can be deleted.
    pub fn retire_guest(&mut self, volume: usize) {
        self.disconnect_guest(volume);
        self.workload.guests[volume].is_retired = true;
    }

    /// Returns a block that guests use.
    pub(crate) fn sample_block(&self, random: &mut SmallRng) -> u64 {
        choose(random, &self.workload.blocks)
    }

    /// Pending requests continue.
    pub fn stop_workload(&mut self) {
        self.workload.is_running = false;
    }

    /// Makes each guest submit its next `request_count` requests at the full rate.
    pub fn start_burst(&mut self, request_count: usize) {
        for volume in (0..self.workload.guests.len()).filter(|_| self.workload.is_running).collect::<Vec<_>>() {
            let guest = &mut self.workload.guests[volume];
            guest.remaining_burst = guest.remaining_burst.max(request_count.div_ceil(self.config.volume_count));
            self.schedule_step(volume, Duration::ZERO);
        }
    }

    /// Connects the guest of `volume` to `gateway` as well, without closing its other connections.
    pub(crate) fn migrate_guest(&mut self, volume: usize, gateway: usize, is_forced: bool) {
        if self.is_running(Address::Gateway(gateway)) {
            let client = self.request_attachment(gateway, volume, is_forced);
            self.workload.guests[volume].clients.push(client);
        }
    }

    pub(crate) fn disconnect_guest(&mut self, volume: usize) {
        std::mem::take(&mut self.workload.guests[volume].clients)
            .into_iter()
            .for_each(|client| self.release_client(client));
    }

    fn schedule_step(&mut self, volume: usize, delay: Duration) {
        self.workload.guests[volume].step_time = self.now + delay;
        self.scheduler.schedule_event(self.now + delay, Event::WorkloadStep { volume });
    }

    pub(super) fn step_workload(&mut self, volume: usize) {
        if !self.workload.is_running
            || self.workload.guests[volume].step_time != self.now
            || !self.is_volume_usable(volume)
        {
            return;
        }
        let mut clients = std::mem::take(&mut self.workload.guests[volume].clients);
        clients.retain(|client| self.get_client_state(*client) != ClientState::Closed);
        let is_usable = |client: &&Client| {
            self.is_attached(**client)
                && !self.processes[&Address::Gateway(client.gateway)].is_paused
                && self.count_pending_operations(**client) < self.config.workload.queue_depth
        };
        let usable_clients: Vec<_> = clients.iter().filter(is_usable).copied().collect();
        let is_disconnected = clients.is_empty();
        self.workload.guests[volume].clients = clients;
        if is_disconnected && self.now >= self.workload.guests[volume].resume_time {
            let gateway = self.random.random_range(0..self.gateways.len());
            let is_forced = self.random.random();
            self.migrate_guest(volume, gateway, is_forced);
        }

        let config = &self.config.workload;
        let burst_interval = config.burst_interval;
        let idle_interval = self.config.failure_timeout / 2;
        let is_burst = self.workload.guests[volume].remaining_burst > 0
            && self.workload.burst_request_count < config.burst_request_limit;
        let max_delay = match usable_clients.choose(&mut self.random) {
            Some(&client) => {
                let (kind, mut cells) = self.sample_operation();
                // The space of a resize is used as soon as the gateway accepts it.
                if let Some(size_bytes) = self.find_size_bytes(client).filter(|size| *size > self.config.volume_bytes)
                    && self.random.random_bool(0.2)
                {
                    self.count_state("operations_in_added_space");
                    cells = get_block_cells(size_bytes / BLOCK_BYTES - 1..size_bytes / BLOCK_BYTES);
                }
                self.submit_operation(client, kind, cells);
                self.workload.guests[volume].remaining_burst -= usize::from(is_burst);
                self.workload.burst_request_count += usize::from(is_burst);
                if is_burst { burst_interval * 2 } else { idle_interval * self.workload.guests.len() as u32 }
            }
            // Polls often enough to keep a queue busy, and rarely enough to make an outage cheap.
            None if is_burst => (burst_interval * 8).max(idle_interval / 50),
            None => idle_interval,
        };
        let min_delay = if is_burst { burst_interval / 2 } else { max_delay / 4 };
        let delay = sample_duration(&mut self.random, min_delay, max_delay);
        self.schedule_step(volume, delay);
    }

    fn sample_operation(&mut self) -> (OperationKind, Range<u64>) {
        let random = &mut self.random;
        let config = &self.config.workload;
        let blocks = &self.workload.blocks;
        let kind = if random.random_bool(config.read_probability) {
            if random.random_bool(0.1) { OperationKind::GetAllocation } else { OperationKind::Read }
        } else if random.random_bool(config.trim_probability) {
            if random.random_bool(0.2) { OperationKind::WriteZeros } else { OperationKind::Trim }
        } else {
            OperationKind::Write
        };
        let hot_count = if random.random() { blocks.len().min(3) } else { blocks.len() };
        let mut first_block = choose(random, &blocks[..hot_count]);
        let max_block_count = match random.random_range(0..100) {
            0 => config.max_transfer_blocks,
            1..30 => config.max_transfer_blocks.min(6),
            _ => 1,
        };
        let mut block_count = random.random_range(1..=max_block_count);
        if matches!(kind, OperationKind::Trim | OperationKind::GetAllocation) && random.random_bool(0.15) {
            first_block -= first_block % BLOCKS_PER_REGION;
            block_count = choose(random, &[BLOCKS_PER_REGION, 2 * BLOCKS_PER_REGION + 5, 1 << 19]);
        }
        let mut cells =
            get_block_cells(first_block..(first_block + block_count).min(self.config.volume_bytes / BLOCK_BYTES));
        if random.random_bool(config.partial_probability) {
            cells.start += random.random_range(0..CELLS_PER_BLOCK);
            cells.end -= random.random_range(0..CELLS_PER_BLOCK.min(cells.end - cells.start));
        }
        (kind, cells)
    }
}
