//! What guests submitted and received, and the checks that need nothing else.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use tervol_gateway::{IoError, IoOutput};
use tervol_protocol::AttachmentGeneration;

use crate::content::{WriteId, decode_content, find_cell, get_cell_offset};
use crate::linearizability::{Access, AccessKind, find_violation};
use crate::{Client, Violation};

/// Also the tag of the request. Counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display("operation={_0}")]
pub struct OperationId(pub(crate) u64);

impl OperationId {
    /// The value that reads return for the bytes of this write.
    pub fn get_write_id(self) -> WriteId {
        WriteId(self.0)
    }
}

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
    /// The attachment of the operation's client.
    generation: AttachmentGeneration,
    tick: u64,
}

#[derive(Default)]
pub(crate) struct History {
    operations: Vec<GuestOperation>,
    tick: u64,
}

impl History {
    pub fn get_operation(&self, id: OperationId) -> &GuestOperation {
        &self.operations[id.0 as usize - 1]
    }

    pub fn iter_operations(&self) -> impl Iterator<Item = (OperationId, &GuestOperation)> {
        (1..).map(OperationId).zip(&self.operations)
    }

    pub fn record_invocation(
        &mut self,
        now: Duration,
        client: Client,
        kind: OperationKind,
        cells: Range<u64>,
    ) -> OperationId {
        self.tick += 1;
        let (invocation_time, invocation_tick, observations) = (now, self.tick, Vec::new());
        let operation =
            GuestOperation { client, kind, cells, invocation_time, invocation_tick, response: None, observations };
        self.operations.push(operation);
        OperationId(self.operations.len() as u64)
    }

    pub fn record_response(
        &mut self,
        id: OperationId,
        generation: AttachmentGeneration,
        result: Result<IoOutput, IoError>,
    ) -> Result<(), Violation> {
        self.tick += 1;
        let operation = &mut self.operations[id.0 as usize - 1];
        let response =
            Response { result: result.as_ref().map(drop).map_err(|error| *error), generation, tick: self.tick };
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

    /// Checks that `volume` is linearizable per cell, and that no attachment has any effect after a later one served.
    pub fn check_volume(&self, volume: usize) -> Result<(), Violation> {
        let iter_operations = || self.iter_operations().filter(|(_, operation)| operation.client.volume == volume);
        let mut first_success_ticks: BTreeMap<AttachmentGeneration, u64> = BTreeMap::new();
        let mut registers: BTreeMap<u64, (Vec<OperationId>, Vec<Access>)> = BTreeMap::new();
        for (_, operation) in iter_operations() {
            if let Some(Response { result: Ok(()), generation, tick }) = operation.response {
                first_success_ticks.entry(generation).and_modify(|first| *first = tick.min(*first)).or_insert(tick);
            }
            let written = (operation.kind == OperationKind::Write).then(|| operation.cells.clone());
            let observed = operation.observations.iter().filter(|(_, value)| *value != WriteId::ZERO);
            for cell in written.into_iter().chain(observed.map(|(cells, _)| cells.clone())).flatten() {
                registers.entry(cell).or_default();
            }
        }

        for (id, operation) in iter_operations() {
            let invocation_tick = operation.invocation_tick;
            let fence_tick = operation.response.and_then(|response| {
                let later = first_success_ticks.range(AttachmentGeneration(response.generation.0 + 1)..);
                later.map(|(_, tick)| *tick).min()
            });
            let fence_tick = fence_tick.unwrap_or(u64::MAX);
            let success_tick =
                operation.response.filter(|response| response.result.is_ok()).map(|response| response.tick);
            if fence_tick < invocation_tick {
                match success_tick {
                    Some(_) => return Err(Violation::FencedOperationSucceeded { operation: id }),
                    None => continue,
                }
            }
            let response_tick = success_tick.map_or(fence_tick, |tick| tick.min(fence_tick));
            let mut add_access = |cells: &Range<u64>, kind, value| {
                for (ids, accesses) in registers.range_mut(cells.clone()).map(|(_, register)| register) {
                    ids.push(id);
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
            if std::mem::replace(&mut previous_accesses, accesses) != accesses
                && let Some(index) = find_violation(accesses)
            {
                let mut history = String::new();
                for (id, access) in ids.iter().zip(accesses).skip(index.saturating_sub(10)).take(16) {
                    let GuestOperation { kind, invocation_time, .. } = self.get_operation(*id);
                    writeln!(history, "  {id} {kind:?} at {invocation_time:?}: {access:?}")
                        .expect("a string has no limit");
                }
                return Err(Violation::NotLinearizable {
                    volume,
                    offset: get_cell_offset(*cell),
                    operation: ids[index],
                    history,
                });
            }
        }
        Ok(())
    }
}
