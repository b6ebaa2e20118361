//! What guests submitted and received, and the checks that need nothing else.

mod writers;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tervol_gateway::{IoError, IoOutput};
use tervol_protocol::{AttachmentGeneration, BLOCK_BYTES};

use crate::content::{CELLS_PER_BLOCK, WriteId, decode_content, find_cell, get_block_cells, get_cell_offset};
use crate::ledger::Image;
use crate::linearizability::{Access, AccessKind, find_violation};
use crate::{Client, OperationId, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Read,
    Write,
    Trim,
    WriteZeros,
    GetAllocation,
}

pub(crate) struct GuestOperation {
    pub client: Client,
    /// The attachment of the client.
    generation: AttachmentGeneration,
    pub kind: OperationKind,
    pub cells: Range<u64>,
    pub invocation_time: Duration,
    invocation_tick: u64,
    pub response: Option<Response>,
    /// The cells whose value the response reveals.
    pub observations: Vec<(Range<u64>, WriteId)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Response {
    pub result: Result<(), IoError>,
    pub time: Duration,
    tick: u64,
}

/// The content from which a volume starts anew: that of a clone's origin, or of the target of a rollback.
struct Restart {
    blocks: Arc<Image>,
    /// When the rollback ended. No request of an earlier attachment may start later and succeed.
    end_tick: Option<u64>,
}

/// The creation of a snapshot, which is a read of the whole volume.
struct Capture {
    volume: usize,
    generation: AttachmentGeneration,
    ticks: (u64, u64),
    blocks: Arc<Image>,
}

fn find_value(image: &Image, cell: u64) -> WriteId {
    let block = cell / CELLS_PER_BLOCK;
    let Some((_, data)) = image.get(&block) else { return WriteId::ZERO };
    let content = &data[(get_cell_offset(cell) % BLOCK_BYTES) as usize..];
    decode_content(content, cell..cell + 1).expect("only guests write records")[0]
}

#[derive(Default)]
pub(crate) struct History {
    operations: Vec<GuestOperation>,
    /// By volume, and by the least generation that sees the content.
    restarts: BTreeMap<(usize, AttachmentGeneration), Restart>,
    captures: Vec<Capture>,
    /// The generations of standbys, each with the one that it took over with.
    pub standbys: BTreeMap<AttachmentGeneration, Option<AttachmentGeneration>>,
    tick: u64,
}

impl History {
    pub fn get_operation(&self, id: OperationId) -> &GuestOperation {
        &self.operations[id.0 as usize - 1]
    }

    pub fn iter_operations(&self) -> impl Iterator<Item = (OperationId, &GuestOperation)> {
        (1..).map(OperationId).zip(&self.operations)
    }

    pub fn allocate_tick(&mut self) -> u64 {
        self.tick += 1;
        self.tick
    }

    pub fn record_origin(&mut self, volume: usize, blocks: Arc<Image>) {
        self.record_rollback_start(volume, AttachmentGeneration(0), blocks);
    }

    pub fn record_rollback_start(&mut self, volume: usize, generation: AttachmentGeneration, blocks: Arc<Image>) {
        self.restarts.insert((volume, generation), Restart { blocks, end_tick: None });
    }

    pub fn record_rollback_end(&mut self, volume: usize, generation: AttachmentGeneration) {
        let end_tick = Some(self.allocate_tick());
        self.restarts.entry((volume, generation)).and_modify(|restart| restart.end_tick = end_tick);
    }

    pub fn record_snapshot(
        &mut self,
        volume: usize,
        generation: AttachmentGeneration,
        start_tick: u64,
        blocks: Arc<Image>,
    ) {
        let ticks = (start_tick, self.allocate_tick());
        self.captures.push(Capture { volume, generation, ticks, blocks });
    }

    /// Requires the last `volume_count` snapshots to hold every write that was acknowledged before any of theirs was submitted.
    pub fn record_snapshot_group(&mut self, volume_count: usize) {
        let first_index = self.captures.len() - volume_count;
        let values = self.captures[first_index..].iter().flat_map(|capture| {
            let cells = capture.blocks.keys().flat_map(|block| get_block_cells(*block..block + 1));
            cells.map(|cell| find_value(&capture.blocks, cell))
        });
        let Some(last_write) = values.max().filter(|value| *value != WriteId::ZERO) else { return };
        let tick = self.get_operation(OperationId(last_write.0)).invocation_tick;
        self.captures[first_index..].iter_mut().for_each(|capture| capture.ticks.0 = capture.ticks.0.max(tick));
    }

    fn iter_restarts(&self, volume: usize) -> impl Iterator<Item = (AttachmentGeneration, &Restart)> {
        let restarts = self.restarts.iter().filter(move |(key, _)| key.0 == volume);
        restarts.map(|(key, restart)| (key.1, restart))
    }

    pub fn find_last_restart(&self, volume: usize) -> Option<AttachmentGeneration> {
        self.iter_restarts(volume).last().map(|(generation, _)| generation)
    }

    /// Iterates over the blocks that a clone or a rollback has brought into the volume.
    pub fn iter_inherited_blocks(&self, volume: usize) -> impl Iterator<Item = u64> {
        self.iter_restarts(volume).flat_map(|(_, restart)| restart.blocks.keys().copied())
    }

    pub fn record_invocation(
        &mut self,
        now: Duration,
        (client, generation): (Client, AttachmentGeneration),
        kind: OperationKind,
        cells: Range<u64>,
    ) -> OperationId {
        self.tick += 1;
        let invocation_time = now;
        let invocation_tick = self.tick;
        let observations = Vec::new();
        let operation = GuestOperation {
            client,
            generation,
            kind,
            cells,
            invocation_time,
            invocation_tick,
            response: None,
            observations,
        };
        self.operations.push(operation);
        OperationId(self.operations.len() as u64)
    }

    pub fn record_response(
        &mut self,
        now: Duration,
        id: OperationId,
        result: Result<IoOutput, IoError>,
    ) -> Result<(), Violation> {
        self.tick += 1;
        let operation = &mut self.operations[id.0 as usize - 1];
        let response =
            Response { result: result.as_ref().map(drop).map_err(|error| *error), time: now, tick: self.tick };
        assert!(operation.response.replace(response).is_none(), "{id} completed twice");
        match result {
            Ok(IoOutput::Data(segments)) => {
                let values = decode_content(&segments.concat(), operation.cells.clone());
                let values =
                    values.map_err(|cell| Violation::CorruptRead { operation: id, offset: get_cell_offset(cell) })?;
                let mut start = operation.cells.start;
                for run in values.chunk_by(PartialEq::eq) {
                    operation.observations.push((start..start + run.len() as u64, run[0]));
                    start += run.len() as u64;
                }
            }
            Ok(IoOutput::Allocation(extents)) => {
                let mut offset = get_cell_offset(operation.cells.start);
                for extent in extents {
                    let cells = find_cell(offset)..find_cell(offset + extent.length);
                    operation.observations.extend((!extent.has_data).then_some((cells, WriteId::ZERO)));
                    offset += extent.length;
                }
            }
            Ok(IoOutput::Done) | Err(_) => {}
        }
        Ok(())
    }

    fn describe_operation(&self, id: Option<OperationId>) -> String {
        let Some(id) = id else { return "a snapshot or the initial content".into() };
        let GuestOperation { kind, invocation_time, .. } = self.get_operation(id);
        format!("{id} {kind:?} at {invocation_time:?}")
    }

    /// Returns the generation that fences and is fenced. A standby's read has none, and its write that of the takeover.
    fn find_fencing_generation(&self, operation: &GuestOperation) -> Option<AttachmentGeneration> {
        match self.standbys.get(&operation.generation) {
            Some(_) if matches!(operation.kind, OperationKind::Read | OperationKind::GetAllocation) => None,
            Some(successor) => *successor,
            None => Some(operation.generation),
        }
    }

    /// Checks that `volume` is linearizable per cell, and that no attachment has any effect after a later one served.
    pub fn check_volume(&self, volume: usize) -> Result<(), Violation> {
        self.check_writers(volume)?;
        let mut first_generation = AttachmentGeneration(0);
        let mut initial_blocks = &Image::new();
        for (generation, restart) in self.iter_restarts(volume) {
            self.check_generations(volume, first_generation..generation, initial_blocks, restart.end_tick)?;
            first_generation = generation;
            initial_blocks = &restart.blocks;
        }
        self.check_generations(volume, first_generation..AttachmentGeneration(u64::MAX), initial_blocks, None)
    }

    /// Checks the attachments and snapshots between two restarts, the second of which ended at `end_tick`.
    fn check_generations(
        &self,
        volume: usize,
        generations: Range<AttachmentGeneration>,
        initial_blocks: &Image,
        end_tick: Option<u64>,
    ) -> Result<(), Violation> {
        let iter_captures = || {
            self.captures.iter().filter(|capture| capture.volume == volume && generations.contains(&capture.generation))
        };
        let iter_operations = || {
            self.iter_operations().filter(|(_, operation)| {
                operation.client.volume == volume && generations.contains(&operation.generation)
            })
        };
        let mut first_success_ticks: BTreeMap<AttachmentGeneration, u64> =
            end_tick.map(|tick| (generations.end, tick)).into_iter().collect();
        let mut registers: BTreeMap<u64, (Vec<Option<OperationId>>, Vec<Access>)> = BTreeMap::new();
        for (_, operation) in iter_operations() {
            if let Some(Response { result: Ok(()), tick, .. }) = operation.response
                && let Some(generation) = self.find_fencing_generation(operation)
            {
                first_success_ticks.entry(generation).and_modify(|first| *first = tick.min(*first)).or_insert(tick);
            }
            let written = (operation.kind == OperationKind::Write).then(|| operation.cells.clone());
            let observed = operation.observations.iter().filter(|(_, value)| *value != WriteId::ZERO);
            for cell in written.into_iter().chain(observed.map(|(cells, _)| cells.clone())).flatten() {
                registers.entry(cell).or_default();
            }
        }

        for image in iter_captures().map(|capture| &*capture.blocks).chain([initial_blocks]) {
            for cell in image.keys().flat_map(|block| get_block_cells(*block..block + 1)) {
                registers.entry(cell).or_default();
            }
        }
        for (cell, (ids, accesses)) in &mut registers {
            let initial_write =
                Some((AccessKind::Write, initial_blocks, (0, 0))).filter(|_| !initial_blocks.is_empty());
            let reads = iter_captures().map(|capture| (AccessKind::Read, &*capture.blocks, capture.ticks));
            for (kind, image, (invocation_tick, response_tick)) in initial_write.into_iter().chain(reads) {
                ids.push(None);
                accesses.push(Access { kind, value: find_value(image, *cell), invocation_tick, response_tick });
            }
        }

        for (id, operation) in iter_operations() {
            let invocation_tick = operation.invocation_tick;
            let generation = self.find_fencing_generation(operation);
            let fence_tick = operation.response.and(generation).and_then(|generation| {
                let later = first_success_ticks.range(AttachmentGeneration(generation.0 + 1)..);
                later.map(|(_, tick)| *tick).min()
            });
            let fence_tick = fence_tick.unwrap_or(u64::MAX);
            let success_tick =
                operation.response.filter(|response| response.result.is_ok()).map(|response| response.tick);
            let is_read = matches!(operation.kind, OperationKind::Read | OperationKind::GetAllocation);
            if fence_tick < invocation_tick || generation.is_none() && !is_read {
                match success_tick {
                    Some(_) => return Err(Violation::FencedOperationSucceeded { operation: id }),
                    None => continue,
                }
            }
            let response_tick = success_tick.map_or(fence_tick, |tick| tick.min(fence_tick));
            let mut add_access = |cells: &Range<u64>, kind, value| {
                for (ids, accesses) in registers.range_mut(cells.clone()).map(|(_, register)| register) {
                    ids.push(Some(id));
                    accesses.push(Access { kind, value, invocation_tick, response_tick });
                }
            };
            let write_kind = if success_tick.is_some() { AccessKind::Write } else { AccessKind::UnacknowledgedWrite };
            match operation.kind {
                OperationKind::Write => add_access(&operation.cells, write_kind, id.get_write_id()),
                OperationKind::Trim | OperationKind::WriteZeros => {
                    add_access(&operation.cells, write_kind, WriteId::ZERO)
                }
                OperationKind::Read | OperationKind::GetAllocation => {
                    operation
                        .observations
                        .iter()
                        .for_each(|(cells, value)| add_access(cells, AccessKind::Read, *value));
                }
            }
        }

        let mut previous_accesses = &Vec::new();
        for (cell, (ids, accesses)) in &registers {
            let has_changed = std::mem::replace(&mut previous_accesses, accesses) != accesses;
            if has_changed && let Some(index) = find_violation(accesses) {
                let mut history = String::new();
                let mut entries: Vec<_> = ids.iter().zip(accesses).collect();
                entries.sort_by_key(|(_, access)| access.invocation_tick);
                let position =
                    entries.partition_point(|(_, access)| access.invocation_tick < accesses[index].invocation_tick);
                for (id, access) in entries.into_iter().skip(position.saturating_sub(10)).take(16) {
                    writeln!(history, "  {}: {access:?}", self.describe_operation(*id)).expect("a string has no limit");
                }
                return Err(Violation::NotLinearizable {
                    volume,
                    offset: get_cell_offset(*cell),
                    operation: self.describe_operation(ids[index]),
                    history,
                });
            }
        }
        Ok(())
    }
}
