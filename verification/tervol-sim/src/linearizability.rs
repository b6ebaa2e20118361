//! Decides whether the history of one register is linearizable.
//!
//! The search postpones every write until some operation's response forces it, and tracks all states that remain
//! possible. Nonzero values are unique, which keeps that set small.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::content::WriteId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessKind {
    Read,
    Write,
    /// A write that was not acknowledged. It takes effect before `response_tick` or never.
    UnacknowledgedWrite,
}

/// Ticks order invocations and responses. Invocation ticks are unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    pub kind: AccessKind,
    pub value: WriteId,
    pub invocation_tick: u64,
    pub response_tick: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    value: WriteId,
    /// The tick at which `value` was written. A write that was pending then may have taken effect just before.
    write_tick: u64,
    /// Sorted indexes of the pending accesses that have taken effect.
    linearized: Vec<usize>,
}

struct Search<'a> {
    accesses: &'a [Access],
    /// The latest invocation of a read of each nonzero value.
    last_read_ticks: FxHashMap<WriteId, u64>,
    pending: Vec<usize>,
}

impl Search<'_> {
    fn is_observed(&self, value: WriteId) -> bool {
        self.last_read_ticks.contains_key(&value)
    }

    fn linearize_reads(&self, state: &mut State) {
        for &index in &self.pending {
            let access = &self.accesses[index];
            if access.kind == AccessKind::Read
                && access.value == state.value
                && let Err(position) = state.linearized.binary_search(&index)
            {
                state.linearized.insert(position, index);
            }
        }
    }

    /// Linearizes each pending write whose reads are all pending too, with those reads. Just before another write, that
    /// excludes no linearization, and trying each order instead would take exponential time.
    fn linearize_finished_values(&self, state: &mut State, target_value: WriteId, tick: u64) {
        for &index in &self.pending {
            let Access { kind, value, .. } = self.accesses[index];
            if kind != AccessKind::Read
                && value != target_value
                && self.last_read_ticks.get(&value).is_some_and(|&read_tick| read_tick <= tick)
                && let Err(position) = state.linearized.binary_search(&index)
            {
                state.linearized.insert(position, index);
                state.value = value;
                self.linearize_reads(state);
            }
        }
    }

    /// Adds to `output` the successors of `state` in which the access `target` has taken effect or is dropped.
    fn complete_access(&self, mut state: State, target: usize, tick: u64, output: &mut BTreeSet<State>) {
        if let Ok(position) = state.linearized.binary_search(&target) {
            state.linearized.remove(position);
            output.insert(state);
            return;
        }
        let access = &self.accesses[target];
        let is_overwritten = access.kind == AccessKind::Write && access.invocation_tick < state.write_tick;
        if !self.is_observed(access.value) && (is_overwritten || access.kind == AccessKind::UnacknowledgedWrite) {
            output.insert(state.clone());
        }
        if self.last_read_ticks.get(&state.value).is_some_and(|&read_tick| read_tick > tick) {
            return;
        }
        self.linearize_finished_values(&mut state, access.value, tick);
        // Pending trims differ only in their deadlines, so the most urgent one stands for all.
        let candidates = || self.pending.iter().copied().filter(|index| state.linearized.binary_search(index).is_err());
        let writes = || candidates().filter(|&index| self.accesses[index].kind != AccessKind::Read);
        let trims = writes().filter(|&index| self.accesses[index].value == WriteId::ZERO);
        let first_trim = trims.min_by_key(|&index| (self.accesses[index].response_tick, index));
        let is_awaited = |value| {
            let mut accesses = candidates().map(|index| &self.accesses[index]);
            accesses.any(|other| other.kind == AccessKind::Read && other.value == value)
        };
        for index in writes() {
            let value = self.accesses[index].value;
            if index == target || (is_awaited(value) && (value != WriteId::ZERO || Some(index) == first_trim)) {
                let mut next = State { value, write_tick: tick, linearized: state.linearized.clone() };
                next.linearized.insert(next.linearized.partition_point(|&other| other < index), index);
                self.linearize_reads(&mut next);
                self.complete_access(next, target, tick, output);
            }
        }
    }
}

/// Returns the index of the first access whose response no linearization explains. The initial value is zero.
pub fn find_violation(accesses: &[Access]) -> Option<usize> {
    let mut search = Search { accesses, last_read_ticks: FxHashMap::default(), pending: Vec::new() };
    for access in accesses.iter().filter(|access| access.kind == AccessKind::Read && access.value != WriteId::ZERO) {
        let tick = search.last_read_ticks.entry(access.value).or_default();
        *tick = access.invocation_tick.max(*tick);
    }
    let mut events = Vec::with_capacity(2 * accesses.len());
    for (index, access) in accesses.iter().enumerate() {
        let is_unobserved = access.value != WriteId::ZERO && !search.is_observed(access.value);
        if !(access.kind == AccessKind::UnacknowledgedWrite && is_unobserved) {
            events.extend([(access.invocation_tick, false, index), (access.response_tick, true, index)]);
        }
    }
    events.sort_unstable();

    let mut states = vec![State { value: WriteId::ZERO, write_tick: 0, linearized: Vec::new() }];
    for (tick, is_response, index) in events {
        if is_response {
            let mut successors = BTreeSet::new();
            for state in states.drain(..) {
                search.complete_access(state, index, tick, &mut successors);
            }
            if successors.is_empty() {
                return Some(index);
            }
            states.extend(successors);
            search.pending.retain(|&other| other != index);
        } else {
            search.pending.push(index);
            states.iter_mut().for_each(|state| search.linearize_reads(state));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand::rngs::SmallRng;

    use super::*;

    /// Tries every order that respects real time.
    fn is_linearizable_by_enumeration(remaining: &[Access], value: WriteId) -> bool {
        let first_response_tick = remaining.iter().map(|access| access.response_tick).min();
        let Some(first_response_tick) = first_response_tick else { return true };
        (0..remaining.len()).filter(|&index| remaining[index].invocation_tick < first_response_tick).any(|index| {
            let mut rest = remaining.to_vec();
            let access = rest.remove(index);
            match access.kind {
                AccessKind::Read => access.value == value && is_linearizable_by_enumeration(&rest, value),
                AccessKind::Write => is_linearizable_by_enumeration(&rest, access.value),
                AccessKind::UnacknowledgedWrite => {
                    is_linearizable_by_enumeration(&rest, access.value) || is_linearizable_by_enumeration(&rest, value)
                }
            }
        })
    }

    #[test]
    fn search_agrees_with_enumeration() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut outcome_counts = [0; 2];
        for _ in 0..100_000 {
            let access_count = random.random_range(2..9);
            let mut ticks: Vec<u64> = (1..=2 * access_count).collect();
            ticks.shuffle(&mut random);
            let mut values = vec![WriteId::ZERO];
            let mut accesses = Vec::new();
            for pair in ticks.chunks(2) {
                let kinds = [AccessKind::Read, AccessKind::Read, AccessKind::Write, AccessKind::UnacknowledgedWrite];
                let kind = *kinds.choose(&mut random).unwrap();
                let value = if kind == AccessKind::Read {
                    *values.choose(&mut random).unwrap()
                } else if random.random_bool(0.4) {
                    WriteId::ZERO
                } else {
                    values.push(WriteId(pair[0]));
                    WriteId(pair[0])
                };
                let invocation_tick = pair[0].min(pair[1]);
                let response_tick = pair[0].max(pair[1]);
                accesses.push(Access { kind, value, invocation_tick, response_tick });
            }
            let expected = is_linearizable_by_enumeration(&accesses, WriteId::ZERO);
            assert_eq!(find_violation(&accesses).is_none(), expected, "{accesses:#?}");
            outcome_counts[usize::from(expected)] += 1;
        }
        assert!(outcome_counts.iter().all(|&count| count > 10_000), "outcome_counts={outcome_counts:?}");
    }
}
