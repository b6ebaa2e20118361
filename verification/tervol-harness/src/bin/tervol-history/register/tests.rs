use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::history::Request;

fn create_update(id: u64, kind: Kind, send_time: Time, reply_time: Time) -> Operation {
    let request = Request { id, batch_id: id, kind, first_sector: 0, sector_count: 1, connect_time: 0, send_time };
    Operation { request, reply_time, outcome: Outcome::Success(Vec::new()) }
}

fn create_write(id: u64, send_time: Time, reply_time: Time) -> Operation {
    create_update(id, Kind::Write, send_time, reply_time)
}

fn create_read(id: u64, value: Value, send_time: Time, reply_time: Time) -> Operation {
    Operation { outcome: Outcome::Success(vec![(value, 1)]), ..create_update(id, Kind::Read, send_time, reply_time) }
}

fn drop_reply(operation: Operation) -> Operation {
    Operation { outcome: Outcome::Disconnected, ..operation }
}

fn find_violation(operations: &[Operation]) -> Option<Violation> {
    check_sectors(operations).first().map(|(_, violation)| *violation)
}

#[test]
fn reject_stale_read() {
    let history = [create_write(1, 1, 2), create_write(2, 3, 4), create_read(3, Value::Write(1), 5, 6)];
    assert_eq!(find_violation(&history), Some(Violation::Cycle { first_id: 1, second_id: 2 }));
}

#[test]
fn reject_lost_first_write() {
    let history = [create_write(1, 1, 2), create_read(2, Value::Zero, 3, 4)];
    assert_eq!(find_violation(&history), Some(Violation::StaleZero { read_id: 2 }));
}

#[test]
fn reject_lost_trim() {
    let history = [create_write(1, 1, 2), create_update(2, Kind::Trim, 3, 4), create_read(3, Value::Write(1), 5, 6)];
    assert_eq!(find_violation(&history), Some(Violation::Cycle { first_id: 1, second_id: 2 }));
}

#[test]
fn reject_rollback_of_unacknowledged_write_that_was_read() {
    let mut history = vec![create_write(1, 1, 2), drop_reply(create_write(2, 3, 4))];
    history.extend([create_read(3, Value::Write(1), 5, 6), create_read(4, Value::Write(2), 7, 8)]);
    assert_eq!(find_violation(&history), None);
    history.push(create_read(5, Value::Write(1), 9, 10));
    assert_eq!(find_violation(&history), Some(Violation::Cycle { first_id: 1, second_id: 2 }));
}

#[test]
fn reject_values_without_an_earlier_write() {
    for value in [Value::Corrupt, Value::Write(1), Value::Write(9)] {
        let history = [create_update(1, Kind::Trim, 1, 2), create_read(2, value, 3, 4)];
        assert_eq!(find_violation(&history), Some(Violation::UnknownValue { read_id: 2 }));
    }
    let history = [create_read(1, Value::Write(2), 1, 2), create_write(2, 3, 4)];
    assert_eq!(find_violation(&history), Some(Violation::FutureValue { read_id: 1, write_id: 2 }));
}

#[test]
fn reject_unanswered_update_that_overwrites_write_after_reconnect() {
    for (kind, value, expected) in [
        (Kind::Write, Value::Write(1), Violation::Reordered { earlier_id: 1, later_id: 2 }),
        (Kind::Trim, Value::Zero, Violation::StaleZero { read_id: 3 }),
    ] {
        let mut history =
            [drop_reply(create_update(1, kind, 1, 2)), create_write(2, 4, 5), create_read(3, value, 6, 7)];
        assert_eq!(find_violation(&history), None);
        history[1].request.connect_time = 3;
        assert_eq!(find_violation(&history), Some(expected));
    }
}

#[test]
fn reject_reordered_pipelined_writes() {
    let mut history = [create_write(1, 1, 4), create_write(2, 2, 3), create_read(3, Value::Write(1), 5, 6)];
    assert_eq!(find_violation(&history), None);
    history[1].request.batch_id = 1;
    assert_eq!(find_violation(&history), Some(Violation::Reordered { earlier_id: 1, later_id: 2 }));
}

#[test]
fn locate_lost_sector_of_large_write() {
    let mut history = [create_write(1, 1, 2), create_read(2, Value::Zero, 3, 4)];
    for operation in &mut history {
        operation.request.first_sector = 60;
        operation.request.sector_count = 200;
    }
    history[1].outcome = Outcome::Success(vec![(Value::Write(1), 132), (Value::Zero, 1), (Value::Write(1), 67)]);
    assert_eq!(check_sectors(&history), [(192, Violation::StaleZero { read_id: 2 })]);
}

/// Tries every order. An unanswered update can come last, which is the same as never taking effect.
fn search_linearization(remaining: &[&Operation], value: Value) -> bool {
    remaining.is_empty()
        || remaining.iter().enumerate().any(|(index, next)| {
            let is_blocked =
                remaining.iter().any(|other| other.is_successful() && other.reply_time < next.request.send_time);
            let next_value = match next.request.kind {
                Kind::Read if next.outcome != Outcome::Success(vec![(value, 1)]) => return false,
                Kind::Read => value,
                Kind::Write => Value::Write(next.request.id),
                Kind::Trim | Kind::WriteZeroes => Value::Zero,
            };
            !is_blocked && search_linearization(&[&remaining[..index], &remaining[index + 1..]].concat(), next_value)
        })
}

#[test]
fn agree_with_exhaustive_search() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut valid_count = 0;
    let mut invalid_count = 0;
    let mut missed_count = 0;
    for index in 0..100_000 {
        let has_trims = index % 2 == 0;
        let create_operation = |id| {
            let send_time = rng.random_range(1..20);
            let reply_time = send_time + rng.random_range(0..10);
            let kind = if has_trims && rng.random() { Kind::Trim } else { Kind::Write };
            match (id, rng.random_range(0..4)) {
                (1..=3, 0) => drop_reply(create_update(id, kind, send_time, reply_time)),
                (1..=3, _) => create_update(id, kind, send_time, reply_time),
                (_, 0) => create_read(id, Value::Zero, send_time, reply_time),
                (_, write_id) => create_read(id, Value::Write(write_id), send_time, reply_time),
            }
        };
        let history: Vec<_> = (1..=6).map(create_operation).collect();
        let violation = find_violation(&history);
        if search_linearization(&history.iter().collect::<Vec<_>>(), Value::Zero) {
            assert_eq!(violation, None, "{history:#?}");
            valid_count += 1;
        } else {
            assert!(has_trims || violation.is_some(), "{history:#?}");
            invalid_count += 1;
            missed_count += u32::from(violation.is_none());
        }
    }
    println!("{valid_count} valid, {invalid_count} invalid, {missed_count} missed");
    assert!(valid_count > 5_000 && invalid_count > 5_000 && missed_count * 1_000 < invalid_count);
}
