//! Guest writes and trims, from arrival to LSN to acknowledgment.
//!
//! Records hold whole blocks. A partial write is expanded from the newest sequenced version of its edge blocks,
//! committed or not, at the instant it gets its LSN.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use tervol_protocol::{
    BLOCK_BYTES, BLOCK_SIZE, BLOCKS_PER_REGION, LineageId, Lsn, OperationError, OperationOutput, Payload, Position,
    Record, RecordBody, get_region_blocks,
};

use super::reads::DamageRetry;
use super::stream::Stream;
use crate::local_state::LocalState;
use crate::{Context, Job, JobOutput, JobTag, ServerState};

static ZERO_BLOCK: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

pub(crate) fn get_touched_blocks(offset: u64, length: u64) -> Range<u64> {
    offset / BLOCK_BYTES..(offset + length).div_ceil(BLOCK_BYTES)
}

pub(super) fn is_aligned(offset: u64, length: u64) -> bool {
    (offset | length).is_multiple_of(BLOCK_BYTES)
}

enum Change {
    Write { offset: u64, payload: Payload, is_trim: bool },
    Trim(Range<u64>),
}

impl Change {
    fn get_data_bytes(&self) -> u64 {
        match self {
            Change::Write { payload, .. } => payload.data.len() as u64,
            Change::Trim(_) => 0,
        }
    }

    /// Returns the blocks that the change covers in part.
    fn iter_edge_blocks(&self) -> impl Iterator<Item = u64> + use<> {
        let offsets = match self {
            Change::Write { offset, payload, .. } => [*offset, offset + payload.data.len() as u64],
            Change::Trim(_) => [0, 0],
        };
        offsets.into_iter().filter(|offset| !offset.is_multiple_of(BLOCK_BYTES)).map(|offset| offset / BLOCK_BYTES)
    }
}

enum EdgeContent {
    Reading {
        read_id: u64,
        retry: Option<DamageRetry>,
    },
    Damaged(DamageRetry),
    Unreadable,
    /// The newest sequenced version; every new record updates it.
    Known(Payload),
}

struct EdgeBlock {
    content: EdgeContent,
    reference_count: usize,
}

#[derive(Default)]
pub(super) struct WriteQueue {
    /// Changes whose edge blocks are all settled, with their request sequences.
    ready: VecDeque<(u64, Change)>,
    waiting: Vec<(u64, Change)>,
    sequenced: VecDeque<(u64, Lsn)>,
    edge_blocks: BTreeMap<u64, EdgeBlock>,
    read_count: u64,
    /// The data of `ready` and `waiting`.
    queued_bytes: u64,
}

/// Returns the content that `record` gives `block`, which it must overlap.
fn get_block_content(record: &Record, block: u64, lineage_id: LineageId) -> Payload {
    match &record.body {
        RecordBody::Write { first_block, payload } => {
            let index = (block - first_block) as usize;
            Payload { data: payload.get_block(index), checksums: vec![payload.checksums[index]] }
        }
        RecordBody::Trim { .. } => Payload::new(Bytes::from_static(&ZERO_BLOCK), lineage_id, block * BLOCK_BYTES),
        // A rollback fences the stream, and the next one opens only once the rollback is applied.
        body => unreachable!("a partial write of block={block} follows the unapplied record body={body:?}"),
    }
}

impl WriteQueue {
    pub fn clear(&mut self) {
        *self = Self { read_count: self.read_count, ..Self::default() };
    }

    pub fn has_unsequenced_changes(&self) -> bool {
        !self.ready.is_empty() || !self.waiting.is_empty()
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn has_retries(&self) -> bool {
        !self.waiting.is_empty()
            && self.edge_blocks.values().any(|edge| matches!(edge.content, EdgeContent::Damaged(_)))
    }

    pub fn push_write(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        sequence: u64,
        offset: u64,
        payload: Payload,
    ) {
        self.push_change(local, context, sequence, Change::Write { offset, payload, is_trim: false });
    }

    pub fn push_trim(&mut self, local: &LocalState, context: &mut Context, sequence: u64, offset: u64, length: u64) {
        let change = if is_aligned(offset, length) {
            Change::Trim(get_touched_blocks(offset, length))
        } else {
            Change::Write {
                offset,
                payload: Payload::new(
                    Bytes::from_static(&ZERO_BLOCK[..length as usize]),
                    local.get_lineage_id(),
                    offset,
                ),
                is_trim: true,
            }
        };
        self.push_change(local, context, sequence, change);
    }

    fn push_change(&mut self, local: &LocalState, context: &mut Context, sequence: u64, change: Change) {
        context.server.counters.guest_writes += 1;
        self.queued_bytes += change.get_data_bytes();
        if change.iter_edge_blocks().next().is_none() {
            return self.ready.push_back((sequence, change));
        }
        context.server.counters.partial_writes += 1;
        for block in change.iter_edge_blocks() {
            let create_edge = || EdgeBlock {
                content: load_edge_block(local, context, block, &mut self.read_count, None),
                reference_count: 0,
            };
            self.edge_blocks.entry(block).or_insert_with(create_edge).reference_count += 1;
        }
        self.waiting.push((sequence, change));
    }

    pub fn handle_job_result(&mut self, server: &ServerState, block: u64, finished_read_id: u64, output: JobOutput) {
        // A record sequenced during the read has replaced `Reading`, so the older result is dropped.
        if let Some(edge) = self.edge_blocks.get_mut(&block)
            && let EdgeContent::Reading { read_id, retry } = edge.content
            && read_id == finished_read_id
        {
            edge.content = match output {
                JobOutput::Blocks(payload) => EdgeContent::Known(payload),
                _ => {
                    DamageRetry::schedule(retry, server, &output).map_or(EdgeContent::Unreadable, EdgeContent::Damaged)
                }
            };
        }
    }

    /// Retries damaged edge blocks, and readies the changes whose edge blocks are settled.
    pub fn resolve_edge_blocks(&mut self, local: &LocalState, context: &mut Context) {
        if self.waiting.is_empty() {
            return;
        }
        for (&block, edge) in &mut self.edge_blocks {
            if let EdgeContent::Damaged(retry) = edge.content
                && retry.is_due(context.server.now)
            {
                edge.content = load_edge_block(local, context, block, &mut self.read_count, Some(retry));
            }
        }
        let is_settled =
            |block| matches!(self.edge_blocks[&block].content, EdgeContent::Known(_) | EdgeContent::Unreadable);
        self.ready.extend(self.waiting.extract_if(.., |(_, change)| change.iter_edge_blocks().all(is_settled)));
    }

    /// Returns an upper bound on the size of the next record.
    pub fn get_next_size_bytes(&self) -> Option<u64> {
        Some(match &self.ready.front()?.1 {
            Change::Write { offset, payload, .. } => {
                get_touched_blocks(*offset, payload.data.len() as u64).count() as u64 * BLOCK_BYTES + 64
            }
            Change::Trim(blocks) => 16 * ((blocks.end - blocks.start) / BLOCKS_PER_REGION + 2) + 64,
        })
    }

    pub fn is_next_trim(&self) -> bool {
        !matches!(self.ready.front(), Some((_, Change::Write { is_trim: false, .. })))
    }

    /// Returns whether `change` is a partial trim of bytes that are zero already.
    fn is_redundant_trim(&self, change: &Change) -> bool {
        let Change::Write { offset, payload, is_trim: true } = change else { return false };
        let start = (offset % BLOCK_BYTES) as usize;
        let edge = self.edge_blocks.get(&(offset / BLOCK_BYTES));
        matches!(edge.map(|edge| &edge.content), Some(EdgeContent::Known(block)) if block.data[start..].starts_with(&payload.data))
    }

    /// Returns whether the next record has a payload.
    pub fn has_next_payload(&self) -> bool {
        self.ready.front().is_some_and(|(_, change)| change.get_data_bytes() > 0 && !self.is_redundant_trim(change))
    }

    /// Gives the next ready change its LSN, or fails it.
    pub fn sequence_next(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        stream: &mut Stream,
        is_disk_full: bool,
    ) {
        let Some((sequence, change)) = self.ready.pop_front() else { return };
        self.queued_bytes -= change.get_data_bytes();
        let edge_blocks = change.iter_edge_blocks();
        let body = match change {
            // The empty record orders the reply after the records that made those bytes zero.
            _ if self.is_redundant_trim(&change) => Ok(RecordBody::Trim { blocks: Vec::new() }),
            Change::Write { .. } if is_disk_full => Err(OperationError::NoSpace),
            Change::Write { offset, payload, .. } => self.expand_write(local.get_lineage_id(), offset, payload),
            Change::Trim(blocks) => Ok(RecordBody::Trim { blocks: clip_trim(local, context, blocks) }),
        };
        for block in edge_blocks {
            let edge = self.edge_blocks.get_mut(&block).expect("a change references its edge blocks");
            edge.reference_count -= 1;
            if edge.reference_count == 0 {
                self.edge_blocks.remove(&block);
            }
        }
        match body {
            Ok(body) => {
                let lsn = local.log.sequence_record(context, stream.id.epoch, body);
                self.update_edge_blocks(local.log.get_record(lsn), local.get_lineage_id());
                stream.record_admission(context, sequence);
                self.sequenced.push_back((sequence, lsn));
            }
            Err(error) => {
                context.server.counters.corrupt_payloads += u64::from(error == OperationError::ChecksumMismatch);
                stream.complete_operation(context, sequence, Err(error))
            }
        }
    }

    fn expand_write(&self, lineage_id: LineageId, offset: u64, payload: Payload) -> Result<RecordBody, OperationError> {
        let first_block = offset / BLOCK_BYTES;
        let end_offset = offset + payload.data.len() as u64;
        if is_aligned(offset, end_offset) {
            return Ok(RecordBody::Write { first_block, payload });
        }
        let find_edge = |offset: u64| match self.edge_blocks.get(&(offset / BLOCK_BYTES)).map(|edge| &edge.content) {
            _ if offset.is_multiple_of(BLOCK_BYTES) => Ok(None),
            Some(EdgeContent::Known(block)) => Ok(Some(block)),
            _ => Err(OperationError::Unreadable),
        };
        let (first_edge, last_edge) = (find_edge(offset)?, find_edge(end_offset)?);
        let prefix = first_edge.map_or(&[][..], |block| &block.data[..(offset % BLOCK_BYTES) as usize]);
        let suffix = last_edge.map_or(&[][..], |block| &block.data[(end_offset % BLOCK_BYTES) as usize..]);
        let expanded =
            Payload::new([prefix, &payload.data, suffix].concat().into(), lineage_id, first_block * BLOCK_BYTES);

        // The copy and its inputs are verified after the new checksums exist, so that no byte is unprotected at any time.
        let is_edge_valid = |edge: Option<&Payload>, offset: u64| {
            edge.is_none_or(|block| block.is_valid(lineage_id, offset - offset % BLOCK_BYTES))
        };
        let middle = expanded.data.strip_prefix(prefix).and_then(|data| data.strip_suffix(suffix));
        let is_intact = middle == Some(&payload.data)
            && payload.is_valid(lineage_id, offset)
            && is_edge_valid(first_edge, offset)
            && is_edge_valid(last_edge, end_offset);
        is_intact
            .then_some(RecordBody::Write { first_block, payload: expanded })
            .ok_or(OperationError::ChecksumMismatch)
    }

    fn update_edge_blocks(&mut self, record: &Record, lineage_id: LineageId) {
        let mut update_range = |blocks: Range<u64>| {
            for (&block, edge) in self.edge_blocks.range_mut(blocks) {
                edge.content = EdgeContent::Known(get_block_content(record, block, lineage_id));
            }
        };
        match &record.body {
            RecordBody::Write { first_block, payload } => {
                update_range(*first_block..first_block + payload.get_block_count())
            }
            RecordBody::Trim { blocks } => blocks.iter().cloned().for_each(update_range),
            _ => {}
        }
    }

    pub fn send_replies(&mut self, context: &mut Context, stream: &mut Stream, saved_lsn: Lsn) {
        while let Some((sequence, lsn)) = self.sequenced.pop_front_if(|write| write.1 <= saved_lsn) {
            let position = Position { epoch: stream.id.epoch, lsn };
            stream.complete_operation(context, sequence, Ok(OperationOutput::Saved(position)));
        }
    }
}

fn load_edge_block(
    local: &LocalState,
    context: &mut Context,
    block: u64,
    read_count: &mut u64,
    retry: Option<DamageRetry>,
) -> EdgeContent {
    let blocks = block..block + 1;
    if let Some(record) = local.log.iter_unapplied().rfind(|record| record.overlaps_blocks(&blocks)) {
        return EdgeContent::Known(get_block_content(record, block, local.get_lineage_id()));
    }
    *read_count += 1;
    let tag = JobTag::PartialWriteRead { epoch: local.header.sealed_epoch, block, read_id: *read_count };
    context.io.start_job(tag, Job::ReadBlocks(blocks));
    EdgeContent::Reading { read_id: *read_count, retry }
}

/// Restricts a trim to the regions that were ever written, so that its cost follows the data.
fn clip_trim(local: &LocalState, context: &Context, blocks: Range<u64>) -> Vec<Range<u64>> {
    let get_regions = |blocks: &Range<u64>| blocks.start / BLOCKS_PER_REGION..blocks.end.div_ceil(BLOCKS_PER_REGION);
    let trimmed_regions = get_regions(&blocks);
    let first_region = context.io.find_allocated_region(trimmed_regions.start);
    let mut regions: BTreeSet<u64> =
        std::iter::successors(first_region, |region| context.io.find_allocated_region(region + 1))
            .take_while(|region| trimmed_regions.contains(region))
            .collect();
    for record in local.log.iter_unapplied() {
        if let RecordBody::Write { first_block, payload } = &record.body {
            let written_regions = get_regions(&(*first_block..first_block + payload.get_block_count()));
            regions.extend(written_regions.filter(|region| trimmed_regions.contains(region)));
        }
    }
    let mut ranges: Vec<Range<u64>> = Vec::new();
    for region_blocks in regions.into_iter().map(|region| get_region_blocks(region..region + 1)) {
        let range = region_blocks.start.max(blocks.start)..region_blocks.end.min(blocks.end);
        match ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => ranges.push(range),
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expand_a_partial_write_only_from_intact_inputs() {
        let lineage_id = LineageId(3);
        for corrupt_input in [None, Some(0), Some(1), Some(2)] {
            let mut inputs = [(1, BLOCK_SIZE, 4096), (2, 200, 8092), (3, BLOCK_SIZE, 8192)]
                .map(|(byte, length, offset)| Payload::new(vec![byte; length].into(), lineage_id, offset));
            if let Some(input) = corrupt_input.map(|index: usize| &mut inputs[index]) {
                input.data = [&input.data[..150], &[9], &input.data[151..]].concat().into();
            }
            let [first_edge, payload, last_edge] = inputs;
            let create_edge = |block| EdgeBlock { content: EdgeContent::Known(block), reference_count: 1 };
            let edge_blocks = [(1, create_edge(first_edge)), (2, create_edge(last_edge))].into();
            let result = WriteQueue { edge_blocks, ..WriteQueue::default() }.expand_write(lineage_id, 8092, payload);

            let data = [vec![1; 3996], vec![2; 200], vec![3; 3996]].concat().into();
            let expected = match corrupt_input {
                None => Ok(RecordBody::Write { first_block: 1, payload: Payload::new(data, lineage_id, 4096) }),
                Some(_) => Err(OperationError::ChecksumMismatch),
            };
            assert!(result == expected, "corrupt_input={corrupt_input:?}");
        }
    }
}
