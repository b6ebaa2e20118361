//! A driver with two queues, behind the frontend of the `vhost` crate.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use vhost::vhost_user::message::VhostUserHeaderFlag;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_ring::{VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryMmap};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};

use crate::backend::TIMEOUT;

pub const MEMORY_BYTES: u64 = 1 << 20;
pub const QUEUE_SIZE: u16 = 8;
/// Each queue has one page, which starts with its descriptors.
pub const PAGE_BYTES: u64 = 4096;
const AVAILABLE_OFFSET: u64 = 1024;
const USED_OFFSET: u64 = 2048;
const FRONTEND_ADDRESS: u64 = 1 << 40;
/// Holds a header, a status and an indirect table for each head.
pub const SCRATCH_ADDRESS: u64 = 2 * PAGE_BYTES;
pub const DATA_ADDRESS: u64 = 16 * PAGE_BYTES;

#[derive(Clone, Copy)]
pub struct Segment {
    pub address: u64,
    pub length: u32,
    pub is_writable: bool,
}

pub struct Guest {
    pub file: File,
    pub memory: GuestMemoryMmap,
    pub kicks: [EventFd; 2],
    calls: [EventFd; 2],
    available_indexes: [u16; 2],
    used_indexes: [u16; 2],
}

pub fn encode_header(request_type: u32, sector: u64) -> Vec<u8> {
    [u64::from(request_type).to_le_bytes(), sector.to_le_bytes()].concat()
}

fn get_scratch_address(head_index: u16) -> u64 {
    SCRATCH_ADDRESS + u64::from(head_index) * 512
}

impl Guest {
    pub fn new() -> Self {
        let file = tempfile::tempfile().unwrap();
        file.set_len(MEMORY_BYTES).unwrap();
        let range = (GuestAddress(0), MEMORY_BYTES as usize, Some(FileOffset::new(file.try_clone().unwrap(), 0)));
        let create_events = || std::array::from_fn(|_| EventFd::new(EFD_NONBLOCK).unwrap());
        Self {
            file,
            memory: GuestMemoryMmap::from_ranges_with_files([range]).unwrap(),
            kicks: create_events(),
            calls: create_events(),
            available_indexes: [0; 2],
            used_indexes: [0; 2],
        }
    }

    pub fn connect_frontend(&self, socket: UnixStream) -> Frontend {
        let mut frontend = Frontend::from_stream(socket, 2);
        frontend.set_owner().unwrap();
        frontend.set_features(frontend.get_features().unwrap()).unwrap();
        let protocol_features = frontend.get_protocol_features().unwrap();
        frontend.set_protocol_features(protocol_features).unwrap();
        frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
        frontend.set_mem_table(&[self.get_region()]).unwrap();
        for queue_index in 0..2 {
            let address = FRONTEND_ADDRESS + queue_index as u64 * PAGE_BYTES;
            let addresses = VringConfigData {
                queue_max_size: QUEUE_SIZE,
                queue_size: QUEUE_SIZE,
                flags: 0,
                desc_table_addr: address,
                used_ring_addr: address + USED_OFFSET,
                avail_ring_addr: address + AVAILABLE_OFFSET,
                log_addr: None,
            };
            frontend.set_vring_num(queue_index, QUEUE_SIZE).unwrap();
            frontend.set_vring_addr(queue_index, &addresses).unwrap();
            frontend.set_vring_call(queue_index, &self.calls[queue_index]).unwrap();
            frontend.set_vring_kick(queue_index, &self.kicks[queue_index]).unwrap();
            frontend.set_vring_enable(queue_index, true).unwrap();
        }
        frontend
    }

    pub fn get_region(&self) -> VhostUserMemoryRegionInfo {
        VhostUserMemoryRegionInfo {
            guest_phys_addr: 0,
            memory_size: MEMORY_BYTES,
            userspace_addr: FRONTEND_ADDRESS,
            mmap_offset: 0,
            mmap_handle: self.file.as_raw_fd(),
        }
    }

    pub fn write_bytes(&self, address: u64, bytes: &[u8]) {
        self.memory.write_slice(bytes, GuestAddress(address)).unwrap();
    }

    pub fn read_bytes(&self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.read_slice(&mut bytes, GuestAddress(address)).unwrap();
        bytes
    }

    /// Submits a header, `data` and a status on the first queue.
    pub fn submit_request(&mut self, head_index: u16, request_type: u32, sector: u64, data: &[Segment]) {
        let address = get_scratch_address(head_index);
        self.write_bytes(address, &[encode_header(request_type, sector), vec![0xFF]].concat());
        let header = Segment { address, length: 16, is_writable: false };
        let status = Segment { address: address + 16, length: 1, is_writable: true };
        self.submit_chain(head_index, &[&[header], data, &[status]].concat());
    }

    pub fn submit_chain(&mut self, head_index: u16, segments: &[Segment]) {
        let table_address = get_scratch_address(head_index) + 32;
        for (index, segment) in segments.iter().enumerate() {
            let flags = VRING_DESC_F_WRITE * u32::from(segment.is_writable)
                + VRING_DESC_F_NEXT * u32::from(index + 1 < segments.len());
            let descriptor = Descriptor::new(segment.address, segment.length, flags as u16, index as u16 + 1);
            self.memory.write_obj(descriptor, GuestAddress(table_address + index as u64 * 16)).unwrap();
        }
        let descriptor = Descriptor::new(table_address, segments.len() as u32 * 16, VRING_DESC_F_INDIRECT as u16, 0);
        self.submit_descriptor(0, head_index, descriptor);
    }

    /// Like a real driver, it kicks only if `avail_event` asks for that.
    pub fn submit_descriptor(&mut self, queue_index: usize, head_index: u16, descriptor: Descriptor) {
        let get_address = |offset| GuestAddress(queue_index as u64 * PAGE_BYTES + offset);
        let index = self.available_indexes[queue_index];
        self.available_indexes[queue_index] += 1;
        self.memory.write_obj(descriptor, get_address(u64::from(head_index) * 16)).unwrap();
        let entry_offset = AVAILABLE_OFFSET + 4 + u64::from(index % QUEUE_SIZE) * 2;
        self.memory.write_obj(head_index, get_address(entry_offset)).unwrap();
        self.memory.store(index + 1, get_address(AVAILABLE_OFFSET + 2), Ordering::SeqCst).unwrap();
        let event_address = get_address(USED_OFFSET + 4 + u64::from(QUEUE_SIZE) * 8);
        if self.memory.load::<u16>(event_address, Ordering::SeqCst).unwrap() == index {
            self.kicks[queue_index].write(1).unwrap();
        }
    }

    /// Returns the head and the length of the first queue's next used entry. Like a real driver, it looks again only
    /// after an interrupt.
    pub fn wait_for_entry(&mut self) -> (u16, u32) {
        let index = self.used_indexes[0];
        let event_address = GuestAddress(AVAILABLE_OFFSET + 4 + u64::from(QUEUE_SIZE) * 2);
        self.memory.store(index, event_address, Ordering::SeqCst).unwrap();
        let start_time = Instant::now();
        while self.memory.load::<u16>(GuestAddress(USED_OFFSET + 2), Ordering::SeqCst).unwrap() == index {
            while self.calls[0].read().is_err() {
                assert!(start_time.elapsed() < TIMEOUT, "no interrupt for used_index={index}");
                std::thread::sleep(Duration::from_micros(100));
            }
        }
        self.used_indexes[0] += 1;
        let entry_address = GuestAddress(USED_OFFSET + 4 + u64::from(index % QUEUE_SIZE) * 8);
        let [head_index, length]: [u32; 2] = self.memory.read_obj(entry_address).unwrap();
        (head_index as u16, length)
    }

    /// Returns the head and the status of the next answer to [`Self::submit_request`].
    pub fn wait_for_status(&mut self) -> (u16, u32) {
        let (head_index, _) = self.wait_for_entry();
        (head_index, self.read_bytes(get_scratch_address(head_index) + 16, 1)[0].into())
    }
}
