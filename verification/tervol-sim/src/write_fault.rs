//! Writes that a disk reports as flushed, although it has dropped them or stored them at another location.

use std::ops::Range;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_storage::{DiskOperation, DiskRequest, FileName, MemoryDisk, PAGE_SIZE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFaultKind {
    Lost,
    /// Like `Lost`, and the data overwrites other allocated pages of the same file or of a random one.
    Misdirected,
}

/// The files whose writes a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum FileKind {
    Wal,
    Manifest,
    Data,
    Table,
    Index,
    Backlog,
}

impl From<FileName> for FileKind {
    fn from(file: FileName) -> Self {
        match file {
            FileName::Wal => Self::Wal,
            FileName::Manifest { .. } => Self::Manifest,
            FileName::Data { .. } => Self::Data,
            FileName::Table { .. } => Self::Table,
            FileName::Index { .. } => Self::Index,
            FileName::Backlog => Self::Backlog,
        }
    }
}

pub(crate) struct WriteFault {
    pub kind: WriteFaultKind,
    pub file_kind: FileKind,
    pub remaining_write_count: u32,
    pub random: SmallRng,
}

/// Bytes that differ from what the store has written there.
pub(crate) struct DamagedRange {
    pub file: FileName,
    pub byte_range: Range<u64>,
    /// They hold the data of a write to another location.
    pub is_misdirected: bool,
}

impl WriteFault {
    /// Executes `request` incorrectly. Returns `None`, and executes nothing, if the fault does not apply to it.
    pub fn execute_request(&mut self, disk: &mut MemoryDisk, request: &DiskRequest) -> Option<Vec<DamagedRange>> {
        let DiskOperation::Write { file, offset, ref data, .. } = request.operation else { return None };
        if FileKind::from(file) != self.file_kind {
            return None;
        }
        self.remaining_write_count -= 1;
        let intended_range = offset..offset + data.len() as u64;
        let mut damaged_ranges = vec![DamagedRange { file, byte_range: intended_range.clone(), is_misdirected: false }];
        if self.kind == WriteFaultKind::Misdirected {
            let random_file = disk.list_files().choose(&mut self.random).copied();
            let target_file = random_file.filter(|_| self.random.random_bool(0.3)).unwrap_or(file);
            let mut offsets = disk.list_pages(target_file);
            offsets.retain(|offset| target_file != file || !intended_range.contains(offset));
            let first_index = self.random.random_range(0..offsets.len().max(1));
            for (&offset, page) in offsets[first_index..].iter().zip(data.chunks(PAGE_SIZE)) {
                let operation =
                    DiskOperation::Write { file: target_file, offset, data: data.slice_ref(page), is_durable: true };
                disk.execute(DiskRequest { id: request.id, operation }).result.expect("the page is allocated");
                damaged_ranges.push(DamagedRange {
                    file: target_file,
                    byte_range: offset..offset + PAGE_SIZE as u64,
                    is_misdirected: true,
                });
            }
        }
        Some(damaged_ranges)
    }
}
