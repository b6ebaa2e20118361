//! Expresses a history's initial content and snapshots as register operations, so that one check covers them all.

use crate::content::Value;
use crate::history::{History, Kind, Operation, Outcome, Request, Snapshot, Time};

/// Returns the recorded operations, a write for each run of the initial content and a read for each snapshot, by ID.
pub fn list_register_operations(history: &History) -> Vec<Operation> {
    let mut operations = history.operations.clone();
    let mut first_sector = 0;
    for &(value, sector_count) in &history.initial_content {
        if let Value::Write(id) = value {
            let request = create_request(id, Kind::Write, first_sector, sector_count, 1);
            operations.push(Operation { request, reply_time: 1, outcome: Outcome::Success(Vec::new()) });
        }
        first_sector += u64::from(sector_count);
    }
    operations.extend(history.snapshots.iter().map(|snapshot| convert_snapshot(snapshot, &history.operations)));
    operations.sort_by_key(|operation| operation.request.id);
    operations
}

/// A snapshot is a read of all sectors at one point of the log. That point follows every write that the snapshot
/// holds, so the read starts when the last of them was sent.
fn convert_snapshot(snapshot: &Snapshot, operations: &[Operation]) -> Operation {
    let get_send_time = |&(value, _): &(Value, u32)| {
        let Value::Write(id) = value else { return None };
        let index = operations.binary_search_by_key(&id, |operation| operation.request.id).ok()?;
        Some(operations[index].request.send_time)
    };
    let send_time = snapshot.content.iter().filter_map(get_send_time).fold(snapshot.start_time, Time::max);
    let sector_count = snapshot.content.iter().map(|(_, sector_count)| sector_count).sum();
    let request = create_request(snapshot.id, Kind::Read, 0, sector_count, send_time.min(snapshot.end_time));
    Operation { request, reply_time: snapshot.end_time, outcome: Outcome::Success(snapshot.content.clone()) }
}

fn create_request(id: u64, kind: Kind, first_sector: u64, sector_count: u32, send_time: Time) -> Request {
    Request { id, batch_id: id, kind, first_sector, sector_count, connect_time: send_time, send_time }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::Value::{Write, Zero};
    use crate::register::check_sectors;

    /// Sectors 0 and 1 initially hold write 1. Write 10 goes to sector 0 during 20..30, write 11 to 1 during 40..50.
    fn is_accepted(start_time: Time, end_time: Time, values: [Value; 2]) -> bool {
        let create_write = |id, sector, send_time| Operation {
            request: create_request(id, Kind::Write, sector, 1, send_time),
            reply_time: send_time + 10,
            outcome: Outcome::Success(Vec::new()),
        };
        let history = History {
            operations: vec![create_write(10, 0, 20), create_write(11, 1, 40)],
            initial_content: vec![(Write(1), 2)],
            snapshots: vec![Snapshot { id: 12, start_time, end_time, content: values.map(|value| (value, 1)).into() }],
            ..History::default()
        };
        check_sectors(&list_register_operations(&history)).is_empty()
    }

    #[test]
    fn accept_only_prefixes_of_concurrent_writes() {
        assert!(is_accepted(10, 60, [Write(1), Write(1)]));
        assert!(is_accepted(10, 60, [Write(10), Write(1)]));
        assert!(is_accepted(10, 60, [Write(10), Write(11)]));
        assert!(!is_accepted(10, 60, [Write(1), Write(11)]));
    }

    #[test]
    fn require_earlier_writes_and_reject_later_ones() {
        assert!(is_accepted(32, 38, [Write(10), Write(1)]));
        assert!(!is_accepted(32, 38, [Write(1), Write(1)]));
        assert!(!is_accepted(32, 38, [Write(10), Write(11)]));
    }

    #[test]
    fn require_initial_content() {
        assert!(!is_accepted(10, 15, [Write(1), Zero]));
        assert!(!is_accepted(10, 15, [Write(1), Write(2)]));
    }
}
