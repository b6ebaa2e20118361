//! Splits a guest request into parts that each fit one protocol operation, and decodes their outputs.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use tervol_protocol::{
    AllocationRun, BLOCK_BYTES, LineageId, MAX_RANGE_BYTES, MAX_TRANSFER_BYTES, Operation, OperationOutput, Payload,
};

use crate::{Extent, IoRequest};

static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; MAX_TRANSFER_BYTES as usize].into());

enum PartKind {
    Read,
    Write(Payload),
    WriteZeros,
    Trim,
    GetAllocation,
    GetChanges(tervol_protocol::SnapshotId),
}

pub(crate) struct Part {
    pub range: Range<u64>,
    kind: PartKind,
    lineage_id: LineageId,
}

pub(crate) enum PartOutput {
    Saved,
    Data(Bytes),
    Allocation(Vec<Extent>),
}

fn align_down(offset: u64) -> u64 {
    offset - offset % BLOCK_BYTES
}

/// Splits `request`, whose bytes are `range`. Boundaries between parts are block-aligned, so that splitting causes no
/// partial-block write.
pub(crate) fn split_request(
    request: &IoRequest,
    range: Range<u64>,
    lineage_id: LineageId,
) -> impl Iterator<Item = Part> {
    let mut next_start = range.start;
    std::iter::from_fn(move || {
        let start = next_start;
        if start == range.end {
            return None;
        }
        let block_start = align_down(start);
        let limit = match request {
            IoRequest::Trim { .. } if start != block_start || range.end - start < BLOCK_BYTES => {
                block_start + BLOCK_BYTES
            }
            IoRequest::Trim { .. } => align_down(range.end).min(start + MAX_RANGE_BYTES),
            // Only a query to the end of a snapshot is that long. Its client repeats it in pieces after a refusal.
            IoRequest::GetAllocation { .. } | IoRequest::GetChanges { .. } if range.end - start > u32::MAX.into() => {
                range.end
            }
            IoRequest::GetAllocation { .. } | IoRequest::GetChanges { .. } => block_start + MAX_RANGE_BYTES,
            // One part is one log record, so such a write is atomic at any alignment.
            IoRequest::Write { data, .. } if data.len() as u64 <= MAX_TRANSFER_BYTES => range.end,
            _ => block_start + MAX_TRANSFER_BYTES,
        };
        let end = range.end.min(limit);
        next_start = end;
        let kind = match request {
            IoRequest::Read { .. } => PartKind::Read,
            IoRequest::Write { offset, data } => {
                let data = data.slice((start - offset) as usize..(end - offset) as usize);
                PartKind::Write(Payload::new(data, lineage_id, start))
            }
            IoRequest::WriteZeros { .. } => PartKind::WriteZeros,
            IoRequest::Trim { .. } => PartKind::Trim,
            IoRequest::GetAllocation { .. } => {
                // The answer may be a prefix, so one operation suffices.
                next_start = range.end;
                PartKind::GetAllocation
            }
            IoRequest::GetChanges { base_id, .. } => {
                next_start = range.end;
                PartKind::GetChanges(*base_id)
            }
            IoRequest::Flush => return None,
        };
        Some(Part { range: start..end, kind, lineage_id })
    })
}

impl Part {
    pub fn is_mutation(&self) -> bool {
        matches!(self.kind, PartKind::Write(_) | PartKind::WriteZeros | PartKind::Trim)
    }

    pub fn find_data(&self) -> Option<&Bytes> {
        if let PartKind::Write(payload) = &self.kind { Some(&payload.data) } else { None }
    }

    pub fn is_trim(&self) -> bool {
        matches!(self.kind, PartKind::Trim)
    }

    /// Returns the bytes that count toward the stream limit: the size of all blocks that the part transfers.
    pub fn get_transfer_bytes(&self) -> u64 {
        match self.kind {
            PartKind::Trim | PartKind::GetAllocation | PartKind::GetChanges(_) => 0,
            _ => self.range.end.next_multiple_of(BLOCK_BYTES) - align_down(self.range.start),
        }
    }

    pub fn build_operation(&self) -> Operation {
        let offset = self.range.start;
        let length = self.range.end - self.range.start;
        match &self.kind {
            PartKind::Read => Operation::Read { offset, length },
            PartKind::Write(payload) => Operation::Write { offset, payload: payload.clone() },
            PartKind::WriteZeros => Operation::Write {
                offset,
                payload: Payload::new(ZEROS.slice(..length as usize), self.lineage_id, offset),
            },
            PartKind::Trim => Operation::Trim { offset, length },
            PartKind::GetAllocation => Operation::GetAllocation { offset, length },
            PartKind::GetChanges(base_id) => Operation::GetChanges { offset, length, base_id: *base_id },
        }
    }

    /// Returns `None` if `output` has the wrong type or length, or its checksums are not those of the requested blocks.
    pub fn decode_output(&self, output: OperationOutput) -> Option<PartOutput> {
        match (&self.kind, output) {
            (PartKind::Read, OperationOutput::Blocks(payload)) => {
                let is_intact = payload.data.len() as u64 == self.get_transfer_bytes()
                    && payload.is_valid(self.lineage_id, align_down(self.range.start));
                let start = (self.range.start % BLOCK_BYTES) as usize;
                let length = (self.range.end - self.range.start) as usize;
                is_intact.then(|| PartOutput::Data(payload.data.slice(start..start + length)))
            }
            (PartKind::GetAllocation | PartKind::GetChanges(_), OperationOutput::Allocation(runs)) => {
                let extents = self.clip_runs(&runs);
                (!extents.is_empty()).then_some(PartOutput::Allocation(extents))
            }
            (_, OperationOutput::Saved(_)) if self.is_mutation() => Some(PartOutput::Saved),
            _ => None,
        }
    }

    /// Converts runs of blocks to extents of bytes within the part's range, and merges equal neighbors.
    fn clip_runs(&self, runs: &[AllocationRun]) -> Vec<Extent> {
        let mut extents: Vec<Extent> = Vec::new();
        let mut run_start = align_down(self.range.start);
        for run in runs {
            let run_end = run_start.saturating_add(run.block_count.saturating_mul(BLOCK_BYTES));
            let length = run_end.min(self.range.end).saturating_sub(run_start.max(self.range.start));
            run_start = run_end;
            match extents.last_mut() {
                Some(previous) if previous.has_data == run.has_data => previous.length += length,
                _ if length > 0 => extents.push(Extent { length, has_data: run.has_data }),
                _ => {}
            }
        }
        extents
    }
}
