//! Checks that each sector behaves as a linearizable register that starts at zero.
//!
//! Written values are unique, so a write and the reads that returned it form a group that is contiguous in any
//! linearization. A linearization exists unless a read ends before its write starts, or two groups must each precede
//! the other. Zeros are not unique: a trim and a read of zeros are each a group of their own, and the read also needs
//! a trim that no write had superseded. These conditions are necessary, and without trims also sufficient.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::content::Value;
use crate::history::{Kind, Operation, Outcome, Time};

/// Sectors are expanded one chunk at a time, which bounds the memory.
const CHUNK_SECTOR_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("read_id={read_id} returned bytes that no request wrote to this sector")]
    UnknownValue { read_id: u64 },
    #[error("read_id={read_id} returned write_id={write_id} before that was sent")]
    FutureValue { read_id: u64, write_id: u64 },
    #[error("read_id={read_id} returned zeros after a write had superseded every trim")]
    StaleZero { read_id: u64 },
    #[error("stale read or lost write: the values of first_id={first_id} and second_id={second_id} have no order")]
    Cycle { first_id: u64, second_id: u64 },
    #[error("earlier_id={earlier_id} was read after later_id={later_id}, which must overwrite it")]
    Reordered { earlier_id: u64, later_id: u64 },
}

#[derive(Clone, Copy)]
struct Group<'a> {
    operation: &'a Operation,
    /// The value had been set by this time.
    min_reply_time: Time,
    /// The value was still present at or after this time.
    max_send_time: Time,
}

impl<'a> Group<'a> {
    fn new(operation: &'a Operation) -> Self {
        // A request that failed may take effect at any later time, or never.
        let min_reply_time = if operation.is_successful() { operation.reply_time } else { Time::MAX };
        Self { operation, min_reply_time, max_send_time: operation.request.send_time }
    }

    fn get_id(&self) -> u64 {
        self.operation.request.id
    }

    fn is_write(&self) -> bool {
        self.operation.request.kind == Kind::Write
    }
}

/// Returns the first violation of each sector. `operations` is sorted by ID.
pub fn check_sectors(operations: &[Operation]) -> Vec<(u64, Violation)> {
    let mut chunks = BTreeMap::<u64, Vec<(Range<u64>, &Operation, Option<Value>)>>::new();
    let mut insert_range = |sectors: Range<u64>, operation, value| {
        for chunk_index in sectors.start / CHUNK_SECTOR_COUNT..sectors.end.div_ceil(CHUNK_SECTOR_COUNT) {
            chunks.entry(chunk_index).or_default().push((sectors.clone(), operation, value));
        }
    };
    for operation in operations {
        match (operation.request.kind, &operation.outcome) {
            (Kind::Read, Outcome::Success(runs)) => {
                let mut sector = operation.request.first_sector;
                for &(value, sector_count) in runs {
                    insert_range(sector..sector + u64::from(sector_count), operation, Some(value));
                    sector += u64::from(sector_count);
                }
            }
            (Kind::Read, _) => {}
            _ => insert_range(operation.request.get_sectors(), operation, None),
        }
    }
    let mut violations = Vec::new();
    for (chunk_index, ranges) in chunks {
        for sector in chunk_index * CHUNK_SECTOR_COUNT..(chunk_index + 1) * CHUNK_SECTOR_COUNT {
            let mut updates = Vec::new();
            let mut reads = Vec::new();
            for &(_, operation, value) in ranges.iter().filter(|(sectors, ..)| sectors.contains(&sector)) {
                match value {
                    Some(value) => reads.push((operation, value)),
                    None => updates.push(Group::new(operation)),
                }
            }
            violations.extend(check_sector(updates, &reads).err().map(|violation| (sector, violation)));
        }
    }
    violations
}

fn check_sector<'a>(mut updates: Vec<Group<'a>>, reads: &[(&'a Operation, Value)]) -> Result<(), Violation> {
    let mut zero_reads = Vec::new();
    for &(read, value) in reads {
        let read_id = read.request.id;
        let index = match value {
            Value::Zero => {
                zero_reads.push(Group::new(read));
                continue;
            }
            Value::Write(id) => updates.binary_search_by_key(&id, Group::get_id).ok(),
            Value::Corrupt => None,
        };
        let write = index.map(|index| &mut updates[index]).filter(|group| group.is_write());
        let write = write.ok_or(Violation::UnknownValue { read_id })?;
        if read.reply_time < write.operation.request.send_time {
            return Err(Violation::FutureValue { read_id, write_id: write.get_id() });
        }
        write.min_reply_time = write.min_reply_time.min(read.reply_time);
        write.max_send_time = write.max_send_time.max(read.request.send_time);
    }
    check_promised_order(&updates)?;
    check_zero_reads(&updates, &zero_reads)?;
    updates.append(&mut zero_reads);
    check_cycles(updates)
}

/// Returns the updates that must take effect after `updates[index]` although it has no reply yet: the rest of its
/// pipelined batch and, if it failed, those on connections that were opened after the failure.
fn list_successors<'a>(updates: &'a [Group<'a>], index: usize) -> impl Iterator<Item = &'a Group<'a>> {
    let earlier = updates[index].operation;
    let later = &updates[index + 1..];
    let pipelined = later.iter().take_while(|group| group.operation.request.batch_id == earlier.request.batch_id);
    let reconnected = if earlier.is_successful() { &[] } else { later };
    pipelined.chain(reconnected.iter().filter(|group| group.operation.request.connect_time > earlier.reply_time))
}

fn check_promised_order(updates: &[Group]) -> Result<(), Violation> {
    for (index, earlier) in updates.iter().enumerate() {
        let is_read = earlier.max_send_time > earlier.operation.request.send_time;
        if is_read
            && let Some(later) =
                list_successors(updates, index).find(|later| later.min_reply_time < earlier.max_send_time)
        {
            return Err(Violation::Reordered { earlier_id: earlier.get_id(), later_id: later.get_id() });
        }
    }
    Ok(())
}

fn check_zero_reads(updates: &[Group], zero_reads: &[Group]) -> Result<(), Violation> {
    if zero_reads.is_empty() {
        return Ok(());
    }
    // Each entry: a time, and the earliest time by which a write that was present at or after it had been set.
    let writes = updates.iter().filter(|group| group.is_write());
    let mut writes: Vec<_> = writes.map(|write| (write.max_send_time, write.min_reply_time)).collect();
    writes.sort_unstable();
    for index in (1..writes.len()).rev() {
        writes[index - 1].1 = writes[index - 1].1.min(writes[index].1);
    }
    let get_superseded_time = |index: usize| writes.get(index).map_or(Time::MAX, |write| write.1);

    // Each entry: a time, and the latest time until which zeros from a trim sent by then can be present.
    let mut trims = vec![(0, get_superseded_time(0))];
    for (index, trim) in updates.iter().enumerate().filter(|(_, group)| !group.is_write()) {
        let superseded_time = get_superseded_time(writes.partition_point(|write| write.0 <= trim.min_reply_time));
        let successors = list_successors(updates, index).filter(|group| group.is_write());
        trims.push((trim.max_send_time, successors.map(|write| write.min_reply_time).fold(superseded_time, Time::min)));
    }
    trims.sort_unstable();
    for index in 1..trims.len() {
        trims[index].1 = trims[index].1.max(trims[index - 1].1);
    }
    let is_stale =
        |read: &&Group| trims[trims.partition_point(|trim| trim.0 <= read.min_reply_time) - 1].1 < read.max_send_time;
    zero_reads.iter().find(is_stale).map_or(Ok(()), |read| Err(Violation::StaleZero { read_id: read.get_id() }))
}

/// Group A must precede group B if `A.min_reply_time < B.max_send_time`.
fn check_cycles(mut groups: Vec<Group>) -> Result<(), Violation> {
    groups.sort_unstable_by_key(|group| group.min_reply_time);
    // Entry i is the group with the greatest `max_send_time` in `groups[..=i]`.
    let mut prefix_maxima = Vec::<&Group>::with_capacity(groups.len());
    for (index, second) in groups.iter().enumerate() {
        let predecessor_count = groups[..index].partition_point(|first| first.min_reply_time < second.max_send_time);
        if let Some(first) = prefix_maxima[..predecessor_count].last()
            && second.min_reply_time < first.max_send_time
        {
            return Err(Violation::Cycle { first_id: first.get_id(), second_id: second.get_id() });
        }
        let maximum = prefix_maxima.last().filter(|maximum| maximum.max_send_time > second.max_send_time);
        prefix_maxima.push(maximum.copied().unwrap_or(second));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
