//! A started split virtqueue, which records its unanswered requests in the guest's memory.
//!
//! Requests complete out of order, so after a crash the two indexes do not tell which are unanswered. But the entries
//! of the used ring beyond `used_idx` belong to the device, and there is one for each unanswered request. They hold
//! those requests' heads, and `avail_event` marks their end. Any gateway can therefore continue the queue, also after
//! the guest has migrated away from a dead one. See `journal/vhost-user.md`.
//!
//! A driver without `VIRTIO_RING_F_EVENT_IDX`, such as firmware, may have no memory for `avail_event`. Its requests
//! are published in order, which needs no record.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use virtio_queue::{Queue, QueueOwnedT, QueueState, QueueT};
use vm_memory::{AtomicAccess, Bytes, GuestAddress};

use crate::error::DriverError;
use crate::memory::SharedMemory;

pub(crate) const MAX_QUEUE_SIZE: u16 = 1024;
const USED_HEADER_BYTES: u64 = 4;
const USED_ENTRY_BYTES: u64 = 8;
/// Of `len` in an entry of the used ring. `id` is at offset zero.
const LENGTH_OFFSET: u64 = 4;

/// The addresses are the guest's.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RingLayout {
    pub size: u16,
    pub descriptor_address: u64,
    pub available_address: u64,
    pub used_address: u64,
}

struct UnpublishedRequest {
    head_index: u16,
    /// Set once the request has completed.
    written_bytes: Option<u32>,
}

pub(crate) struct Ring {
    layout: RingLayout,
    queue: Queue,
    /// In the order of the used ring's entries from `used_idx` on. At most `layout.size`.
    unpublished_requests: VecDeque<UnpublishedRequest>,
    /// The heads of those that an earlier process took, and that have not been started again.
    recovered_heads: VecDeque<u16>,
    has_new_entries: bool,
}

impl Ring {
    pub fn start(layout: RingLayout, has_event_index: bool, memory: &SharedMemory) -> Result<Self, DriverError> {
        let guest_memory = memory.get_guest_memory();
        let mut queue = Queue::try_from(QueueState {
            max_size: MAX_QUEUE_SIZE,
            event_idx_enabled: has_event_index,
            size: layout.size,
            ready: true,
            desc_table: layout.descriptor_address,
            avail_ring: layout.available_address,
            used_ring: layout.used_address,
            ..QueueState::default()
        })?;
        if !queue.is_valid(guest_memory) {
            return Err(virtio_queue::Error::FindMemoryRegion.into());
        }
        let used_index = queue.used_idx(guest_memory, Ordering::Acquire)?.0;
        queue.set_next_used(used_index);
        queue.set_next_avail(used_index);
        let mut ring = Self {
            layout,
            queue,
            unpublished_requests: VecDeque::new(),
            recovered_heads: VecDeque::new(),
            has_new_entries: false,
        };
        if has_event_index {
            ring.recover_requests(memory)?;
        }
        ring.mark_dirty(memory);
        Ok(ring)
    }

    fn recover_requests(&mut self, memory: &SharedMemory) -> Result<(), DriverError> {
        let used_index = self.queue.next_used();
        let available_index = self.queue.avail_idx(memory.get_guest_memory(), Ordering::Acquire)?.0;
        let taken_index = u16::from_le(load_value(memory, self.get_event_address())?);
        let request_count = taken_index.wrapping_sub(used_index);
        // The driver has not zeroed `avail_event` of a new ring.
        if request_count > available_index.wrapping_sub(used_index).min(self.layout.size) {
            return Ok(());
        }
        let load_head = |address| load_value(memory, address).map(|head_index| u32::from_le(head_index) as u16);
        let heads = (0..request_count.into()).map(|position| load_head(self.get_entry_address(position)));
        let mut heads = heads.collect::<Result<Vec<_>, _>>()?;
        if let Some((first_head, other_heads)) = heads.split_first_mut()
            && other_heads.contains(first_head)
        {
            // `move_to_front` was interrupted.
            *first_head = load_head(self.get_entry_address(0) + LENGTH_OFFSET)?;
            store_head(memory, self.get_entry_address(0), *first_head)?;
        }
        let requests = heads.iter().map(|&head_index| UnpublishedRequest { head_index, written_bytes: None });
        self.unpublished_requests = requests.collect();
        self.recovered_heads = heads.into();
        self.queue.set_next_avail(taken_index);
        Ok(())
    }

    pub fn get_layout(&self) -> RingLayout {
        self.layout
    }

    pub fn get_used_index(&self) -> u16 {
        self.queue.next_used()
    }

    pub fn is_mapped(&self, memory: &SharedMemory) -> bool {
        self.queue.is_valid(memory.get_guest_memory())
    }

    pub fn is_idle(&self) -> bool {
        self.unpublished_requests.is_empty()
    }

    pub fn take_recovered_request(&mut self) -> Option<u16> {
        self.recovered_heads.pop_front()
    }

    /// Returns the head of the next request. After `None`, a kick or a completion precedes the next one.
    pub fn take_available_request(&mut self, memory: &SharedMemory) -> Result<Option<u16>, DriverError> {
        if self.unpublished_requests.len() == usize::from(self.layout.size) {
            return Ok(None);
        }
        let Some(chain) = self.queue.iter(memory.get_guest_memory())?.next() else { return Ok(None) };
        let head_index = chain.head_index();
        store_head(memory, self.get_entry_address(self.unpublished_requests.len()), head_index)?;
        self.unpublished_requests.push_back(UnpublishedRequest { head_index, written_bytes: None });
        std::sync::atomic::fence(Ordering::Release);
        // Advances `avail_event`, before the next call reads `avail_idx`.
        self.queue.enable_notification(memory.get_guest_memory())?;
        self.mark_dirty(memory);
        Ok(Some(head_index))
    }

    pub fn complete_request(
        &mut self,
        memory: &SharedMemory,
        head_index: u16,
        written_bytes: u32,
    ) -> Result<(), DriverError> {
        let is_match =
            |request: &UnpublishedRequest| request.head_index == head_index && request.written_bytes.is_none();
        let position = self.unpublished_requests.iter().position(is_match).expect("a request completes once");
        self.unpublished_requests[position].written_bytes = Some(written_bytes);
        if position > 0 && self.queue.event_idx_enabled() {
            self.move_to_front(memory, position)?;
        }
        while let Some(&UnpublishedRequest { head_index, written_bytes: Some(written_bytes) }) =
            self.unpublished_requests.front()
        {
            self.queue.add_used(memory.get_guest_memory(), head_index, written_bytes)?;
            self.unpublished_requests.pop_front();
            self.has_new_entries = true;
        }
        self.mark_dirty(memory);
        Ok(())
    }

    fn move_to_front(&mut self, memory: &SharedMemory, position: usize) -> Result<(), DriverError> {
        for (address, head_index) in self.plan_move_to_front(position) {
            store_head(memory, address, head_index)?;
        }
        std::sync::atomic::fence(Ordering::Release);
        self.unpublished_requests.swap(0, position);
        Ok(())
    }

    /// Returns the stores that swap two entries. `recover_requests` finds all heads after any prefix of them.
    fn plan_move_to_front(&self, position: usize) -> [(u64, u16); 3] {
        let moved_head = self.unpublished_requests[position].head_index;
        [
            (self.get_entry_address(0) + LENGTH_OFFSET, moved_head),
            (self.get_entry_address(position), self.unpublished_requests[0].head_index),
            (self.get_entry_address(0), moved_head),
        ]
    }

    /// Returns whether the driver needs an interrupt for the entries that were published since the last call.
    pub fn take_interrupt(&mut self, memory: &SharedMemory) -> Result<bool, DriverError> {
        if !self.has_new_entries {
            return Ok(false);
        }
        self.has_new_entries = false;
        Ok(self.queue.needs_notification(memory.get_guest_memory())?)
    }

    /// `position` counts from `used_idx`.
    fn get_entry_address(&self, position: usize) -> u64 {
        let entry_index = (u64::from(self.queue.next_used()) + position as u64) % u64::from(self.layout.size);
        self.layout.used_address + USED_HEADER_BYTES + entry_index * USED_ENTRY_BYTES
    }

    fn get_event_address(&self) -> u64 {
        self.layout.used_address + USED_HEADER_BYTES + u64::from(self.layout.size) * USED_ENTRY_BYTES
    }

    fn mark_dirty(&self, memory: &SharedMemory) {
        let length = self.get_event_address() - self.layout.used_address + size_of::<u16>() as u64;
        memory.mark_dirty(self.layout.used_address, length);
    }
}

fn load_value<T: AtomicAccess>(memory: &SharedMemory, address: u64) -> Result<T, DriverError> {
    Ok(memory.get_guest_memory().load(GuestAddress(address), Ordering::Acquire)?)
}

fn store_head(memory: &SharedMemory, address: u64, head_index: u16) -> Result<(), DriverError> {
    Ok(memory.get_guest_memory().store(u32::from(head_index).to_le(), GuestAddress(address), Ordering::Release)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::RegionLayout;

    const LAYOUT: RingLayout = RingLayout { size: 4, descriptor_address: 0, available_address: 256, used_address: 512 };

    /// The heads 3, 2, 1 and 0 are available, and both indexes wrap among them.
    fn create_memory() -> SharedMemory {
        let file = tempfile::tempfile().unwrap();
        file.set_len(4096).unwrap();
        let mut memory = SharedMemory::default();
        memory.add_region(RegionLayout { size_bytes: 4096, ..RegionLayout::default() }, file.into()).unwrap();
        let available_ring = [0, 2, 1, 0, 3, 2].map(u16::to_le_bytes);
        memory.write_bytes(LAYOUT.available_address, available_ring.as_flattened()).unwrap();
        for field_offset in [2, 4 + 4 * 8] {
            memory.write_bytes(LAYOUT.used_address + field_offset, &(u16::MAX - 1).to_le_bytes()).unwrap();
        }
        memory
    }

    fn take_requests(ring: &mut Ring, memory: &SharedMemory) -> Vec<u16> {
        let take_request = || ring.take_recovered_request().or_else(|| ring.take_available_request(memory).unwrap());
        let mut heads: Vec<_> = std::iter::from_fn(take_request).collect();
        heads.sort();
        heads
    }

    #[test]
    fn recover_each_unanswered_request_after_a_crash_at_any_store() {
        for store_count in 0..=3 {
            let memory = create_memory();
            let mut ring = Ring::start(LAYOUT, true, &memory).unwrap();
            take_requests(&mut ring, &memory);
            ring.complete_request(&memory, 1, 1).unwrap();
            for &(address, head_index) in &ring.plan_move_to_front(2)[..store_count] {
                store_head(&memory, address, head_index).unwrap();
            }
            for _ in 0..2 {
                let mut successor = Ring::start(LAYOUT, true, &memory).unwrap();
                assert_eq!(take_requests(&mut successor, &memory), [0, 2, 3], "store_count={store_count}");
            }
        }
    }

    #[test]
    fn publish_in_order_and_leave_the_event_field_without_the_feature() {
        let memory = create_memory();
        let mut ring = Ring::start(LAYOUT, false, &memory).unwrap();
        take_requests(&mut ring, &memory);
        let used_indexes = [2, 0, 3].map(|head_index| {
            ring.complete_request(&memory, head_index, 1).unwrap();
            ring.get_used_index()
        });
        assert_eq!(used_indexes, [u16::MAX - 1, u16::MAX - 1, 0]);
        assert_eq!(load_value::<u16>(&memory, ring.get_event_address()).unwrap(), u16::MAX - 1);
        assert_eq!(take_requests(&mut Ring::start(LAYOUT, false, &memory).unwrap(), &memory), [0, 1]);
    }
}
