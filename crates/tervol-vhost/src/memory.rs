//! The guest's memory as the frontend shares it, and the log of the pages that the device writes during a migration.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use serde::{Deserialize, Serialize};
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryMmap, GuestRegionMmap, MmapRegion, VolatileMemory};

use crate::ConnectionError;
use crate::descriptors::{AdoptDescriptor, save_descriptor};
use crate::error::DriverError;

/// The most that QEMU uses.
pub(crate) const MAX_REGION_COUNT: usize = 512;
const LOG_PAGE_BYTES: u64 = 4096;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RegionLayout {
    pub guest_address: u64,
    pub size_bytes: u64,
    /// In the frontend's address space.
    pub frontend_address: u64,
    pub file_offset: u64,
}

impl RegionLayout {
    fn build_error(&self, error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> ConnectionError {
        let error = io::Error::other(error);
        ConnectionError::Mapping { guest_address: self.guest_address, size_bytes: self.size_bytes, error }
    }
}

struct Mapping {
    layout: RegionLayout,
    file: Arc<File>,
    region: Arc<GuestRegionMmap>,
}

impl Mapping {
    fn new(layout: RegionLayout, descriptor: OwnedFd) -> Result<Self, ConnectionError> {
        let file = Arc::new(File::from(descriptor));
        let file_offset = FileOffset::from_arc(file.clone(), layout.file_offset);
        let mapping = MmapRegion::from_file(file_offset, layout.size_bytes as usize);
        let mapping = mapping.map_err(|error| layout.build_error(error))?;
        // SAFETY: the range is a mapping, and the advice only excludes it from core dumps.
        unsafe { libc::madvise(mapping.as_ptr().cast(), mapping.size(), libc::MADV_DONTDUMP) };
        let region = GuestRegionMmap::new(mapping, GuestAddress(layout.guest_address));
        let region = region.ok_or_else(|| layout.build_error("the end address overflows"))?;
        Ok(Self { layout, file, region: Arc::new(region) })
    }

    fn get_host_range(&self) -> Range<usize> {
        let start = self.region.as_ptr() as usize;
        start..start + self.region.size()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MemoryState {
    regions: Vec<(RegionLayout, RawFd)>,
    log: Option<(RegionLayout, RawFd)>,
    is_logging: bool,
}

#[derive(Default)]
pub(crate) struct SharedMemory {
    mappings: Vec<Mapping>,
    guest_memory: GuestMemoryMmap,
    /// One bit per page of the guest.
    log: Option<Mapping>,
    is_logging: bool,
    /// Of `mappings` and `log`.
    host_ranges: Vec<Range<usize>>,
}

impl SharedMemory {
    /// The caller must pass what it writes to [`Self::mark_dirty`].
    pub fn get_guest_memory(&self) -> &GuestMemoryMmap {
        &self.guest_memory
    }

    /// Every access to the memory must be inside `access`.
    pub fn guard_access<T>(&self, access: impl FnOnce() -> T) -> Result<T, ConnectionError> {
        // SAFETY: `self` owns the mappings, and `vm_memory` accesses them as volatile memory.
        unsafe { crate::fault_guard::guard_access(&self.host_ranges, access) }
    }

    pub fn write_bytes(&self, address: u64, data: &[u8]) -> Result<(), DriverError> {
        self.guest_memory.write_slice(data, GuestAddress(address))?;
        self.mark_dirty(address, data.len() as u64);
        Ok(())
    }

    /// Must follow the write, because the frontend clears a bit before it copies the page.
    pub fn mark_dirty(&self, address: u64, length: u64) {
        let Some(log) = self.log.as_ref().filter(|_| self.is_logging) else { return };
        for page_index in address / LOG_PAGE_BYTES..address.saturating_add(length).div_ceil(LOG_PAGE_BYTES) {
            if let Ok(bits) = log.region.get_atomic_ref::<AtomicU8>((page_index / 8) as usize) {
                bits.fetch_or(1 << (page_index % 8), Ordering::Release);
            }
        }
    }

    pub fn translate_address(&self, frontend_address: u64) -> Result<u64, ConnectionError> {
        let translate = |Mapping { layout, .. }: &Mapping| {
            let offset = frontend_address.checked_sub(layout.frontend_address)?;
            (offset < layout.size_bytes).then(|| layout.guest_address + offset)
        };
        self.mappings.iter().find_map(translate).ok_or(ConnectionError::UnsharedQueue { address: frontend_address })
    }

    pub fn add_region(&mut self, layout: RegionLayout, descriptor: OwnedFd) -> Result<(), ConnectionError> {
        if self.mappings.len() == MAX_REGION_COUNT {
            return Err(layout.build_error(format!("the limit is max_region_count={MAX_REGION_COUNT}")));
        }
        let mapping = Mapping::new(layout, descriptor)?;
        let guest_memory = self.guest_memory.insert_region(mapping.region.clone());
        self.guest_memory = guest_memory.map_err(|error| layout.build_error(error))?;
        self.mappings.push(mapping);
        self.update_host_ranges();
        Ok(())
    }

    pub fn remove_regions(&mut self, is_selected: impl Fn(&RegionLayout) -> bool) {
        let removed: Vec<_> = self.mappings.extract_if(.., |mapping| is_selected(&mapping.layout)).collect();
        for Mapping { layout, .. } in &removed {
            let result = self.guest_memory.remove_region(GuestAddress(layout.guest_address), layout.size_bytes);
            self.guest_memory = result.expect("each mapping is a region").0;
        }
        self.update_host_ranges();
        // Unmapping takes time in proportion to the pages that were used, and other guests share this thread.
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && !removed.is_empty()
        {
            runtime.spawn_blocking(|| drop(removed));
        }
    }

    pub fn set_log(&mut self, layout: RegionLayout, descriptor: OwnedFd) -> Result<(), ConnectionError> {
        self.log = Some(Mapping::new(layout, descriptor)?);
        self.update_host_ranges();
        Ok(())
    }

    pub fn set_logging(&mut self, is_logging: bool) {
        self.is_logging = is_logging;
    }

    fn update_host_ranges(&mut self) {
        self.host_ranges = self.mappings.iter().chain(&self.log).map(Mapping::get_host_range).collect();
    }

    pub fn save_state<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>) -> MemoryState {
        let mut save_mapping = |mapping: &'a Mapping| (mapping.layout, save_descriptor(&mapping.file, descriptors));
        MemoryState {
            regions: self.mappings.iter().map(&mut save_mapping).collect(),
            log: self.log.as_ref().map(save_mapping),
            is_logging: self.is_logging,
        }
    }

    pub fn restore_state(state: MemoryState, adopt_descriptor: AdoptDescriptor) -> Result<Self, ConnectionError> {
        let mut memory = Self::default();
        for (layout, descriptor) in state.regions {
            memory.add_region(layout, adopt_descriptor(descriptor)?)?;
        }
        if let Some((layout, descriptor)) = state.log {
            memory.set_log(layout, adopt_descriptor(descriptor)?)?;
        }
        memory.set_logging(state.is_logging);
        Ok(memory)
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        self.remove_regions(|_| true);
    }
}
