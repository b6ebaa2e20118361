//! Runs every check of one volume's history and summarizes it.

use std::time::Duration;

use serde::Serialize;

use crate::content::{MIB_SECTOR_COUNT, SECTOR_SIZE};
use crate::history::{History, Kind, Operation, Outcome};
use crate::register::check_sectors;
use crate::snapshots::list_register_operations;

const EIO: u32 = 5;
const ENOSPC: u32 = 28;
const REPLICA_COUNT: usize = 3;
const MAX_LISTED_VIOLATIONS: usize = 20;

#[derive(Serialize)]
pub struct Report {
    volume: String,
    read_count: usize,
    write_count: usize,
    /// Writes that cover an aligned MiB, and so bypass the WAL.
    large_write_count: usize,
    zeroing_count: usize,
    snapshot_count: usize,
    written_bytes: u64,
    error_count: usize,
    unanswered_count: usize,
    max_latency_seconds: f64,
    pub violation_count: usize,
    violations: Vec<String>,
}

/// `replica_digests` are the digests of the replicas' exported images.
pub fn check_history(history: &History, replica_digests: &[String]) -> Report {
    create_report(history, check_replicas(history, replica_digests))
}

/// Checks the requests and the snapshots, and adds their violations to `violations`.
pub fn create_report(history: &History, mut violations: Vec<String>) -> Report {
    let operations = &history.operations;
    let sector_violations = check_sectors(&list_register_operations(history));
    violations.extend(sector_violations.iter().map(|(sector, error)| format!("sector={sector}: {error}")));
    let mut error_count = 0;
    for Operation { request, outcome, .. } in operations {
        if let Outcome::Error(error_code) = *outcome {
            error_count += 1;
            // Requests wait during faults. Only a gateway that lost the volume, or a full disk, may fail them.
            let is_allowed = match error_code {
                EIO => history.has_takeovers,
                ENOSPC => history.allows_no_space && request.kind == Kind::Write,
                _ => false,
            };
            if !is_allowed {
                violations.push(format!("{request:?} failed with error_code={error_code}"));
            }
        }
    }
    let list_successful =
        |kind| operations.iter().filter(move |operation| operation.is_successful() && operation.request.kind == kind);
    let written_sector_count: u64 = list_successful(Kind::Write).map(|write| write.request.sector_count as u64).sum();
    let is_large = |write: &&Operation| {
        let sectors = write.request.get_sectors();
        sectors.start.next_multiple_of(MIB_SECTOR_COUNT) + MIB_SECTOR_COUNT <= sectors.end
    };
    let max_latency = operations.iter().map(|operation| operation.reply_time - operation.request.send_time).max();
    Report {
        volume: history.volume.clone(),
        read_count: list_successful(Kind::Read).count(),
        write_count: list_successful(Kind::Write).count(),
        large_write_count: list_successful(Kind::Write).filter(is_large).count(),
        snapshot_count: history.snapshots.len(),
        zeroing_count: list_successful(Kind::Trim).count() + list_successful(Kind::WriteZeroes).count(),
        written_bytes: written_sector_count * SECTOR_SIZE as u64,
        error_count,
        unanswered_count: operations.iter().filter(|operation| operation.outcome == Outcome::Disconnected).count(),
        max_latency_seconds: Duration::from_nanos(max_latency.unwrap_or(0)).as_secs_f64(),
        violation_count: violations.len(),
        violations: violations.into_iter().take(MAX_LISTED_VIOLATIONS).collect(),
    }
}

fn check_replicas(history: &History, replica_digests: &[String]) -> Vec<String> {
    let Some(expected) = &history.read_back_digest else {
        return vec!["the history does not end with a read-back".into()];
    };
    let differing = replica_digests.iter().filter(|digest| *digest != expected);
    let mut violations: Vec<_> =
        differing.map(|digest| format!("replica_digest={digest} differs from read_back_digest={expected}")).collect();
    if replica_digests.len() < REPLICA_COUNT {
        violations.push(format!("replica_count={} is less than {REPLICA_COUNT}", replica_digests.len()));
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Request;

    fn count_violations(history: &History, digests: &[&str]) -> usize {
        check_history(history, &digests.iter().map(|digest| digest.to_string()).collect::<Vec<_>>()).violation_count
    }

    #[test]
    fn require_read_back_and_three_equal_replicas() {
        let history = History { read_back_digest: Some("a".into()), ..History::default() };
        assert_eq!(count_violations(&history, &["a", "a", "a"]), 0);
        assert_eq!(count_violations(&history, &["a", "b", "a"]), 1);
        assert_eq!(count_violations(&history, &["a", "a"]), 1);
        assert_eq!(count_violations(&History::default(), &["a", "a", "a"]), 1);
    }

    #[test]
    fn allow_enospc_only_for_writes_to_full_disks() {
        let cases = [(false, Kind::Write, 1), (true, Kind::Write, 0), (true, Kind::Read, 1), (true, Kind::Trim, 1)];
        for (allows_no_space, kind, expected_count) in cases {
            let request =
                Request { id: 1, batch_id: 1, kind, first_sector: 0, sector_count: 1, connect_time: 0, send_time: 1 };
            let operations = vec![Operation { request, reply_time: 2, outcome: Outcome::Error(ENOSPC) }];
            let history = History { operations, allows_no_space, ..History::default() };
            assert_eq!(create_report(&history, Vec::new()).violation_count, expected_count);
        }
    }

    #[test]
    fn allow_eio_only_with_takeovers() {
        let kind = Kind::Read;
        let request =
            Request { id: 1, batch_id: 1, kind, first_sector: 0, sector_count: 1, connect_time: 0, send_time: 1 };
        for (has_takeovers, error_code, expected_count) in [(false, EIO, 1), (true, EIO, 0), (true, 22, 1)] {
            let operations = vec![Operation { request, reply_time: 2, outcome: Outcome::Error(error_code) }];
            let history =
                History { operations, has_takeovers, read_back_digest: Some("a".into()), ..History::default() };
            assert_eq!(count_violations(&history, &["a", "a", "a"]), expected_count);
        }
    }
}
