//! When injected faults have hit each page of one shard.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tervol_storage::{DiskOperation, FileName, PAGE_SIZE};

/// The start of a request for a data page.
#[derive(Clone, Copy)]
pub(crate) enum PageAccess {
    Read(Duration),
    Write(Duration),
}

/// An entry outlasts the repair of its page, because the store may have made the loss durable.
#[derive(Default)]
pub(crate) struct DamageLog {
    /// The last damage by file and page index.
    damage_times: BTreeMap<(FileName, u64), Duration>,
    last_accesses: BTreeMap<(FileName, u64), PageAccess>,
    /// The value of `last_accesses` at the last damage.
    accesses_before_damage: BTreeMap<(FileName, u64), Option<PageAccess>>,
    read_error_times: BTreeMap<FileName, Duration>,
    /// The pages that have lost a write of the bytes which the volatile cache already had. No proof can detect that.
    hidden_pages: BTreeSet<(FileName, u64)>,
    /// The lost data writes whose completion is outstanding, by boot count and request ID.
    pending_writes: BTreeMap<(u64, u64), (FileName, Range<u64>)>,
}

fn get_pages(bytes: Range<u64>) -> Range<u64> {
    bytes.start / PAGE_SIZE as u64..bytes.end.div_ceil(PAGE_SIZE as u64)
}

impl DamageLog {
    pub fn record_damage(&mut self, now: Duration, file: FileName, bytes: Range<u64>) {
        for key in get_pages(bytes).map(|page| (file, page)) {
            self.damage_times.insert(key, now);
            self.accesses_before_damage.insert(key, self.last_accesses.get(&key).copied());
        }
    }

    pub fn record_access(&mut self, now: Duration, operation: &DiskOperation) {
        let (file, offset, length, access) = match *operation {
            DiskOperation::Read { file, offset, length } => (file, offset, length, PageAccess::Read(now)),
            DiskOperation::Write { file, offset, ref data, .. } => (file, offset, data.len(), PageAccess::Write(now)),
            _ => return,
        };
        if matches!(file, FileName::Data { .. }) {
            self.last_accesses.extend(get_pages(offset..offset + length as u64).map(|page| ((file, page), access)));
        }
    }

    /// Yields the access that has preceded the last damage of each damaged data page in `bytes`.
    pub fn iter_accesses_before_damage(&self, file: FileName, bytes: Range<u64>) -> impl Iterator<Item = PageAccess> {
        get_pages(bytes).filter_map(move |page| *self.accesses_before_damage.get(&(file, page))?)
    }

    /// Until its completion, the store reads the blocks of a write from memory, so the loss dates from then.
    pub fn record_pending_write(&mut self, request_key: (u64, u64), file: FileName, bytes: Range<u64>) {
        self.pending_writes.insert(request_key, (file, bytes));
    }

    pub fn record_completion(&mut self, now: Duration, request_key: (u64, u64)) {
        if let Some((file, bytes)) = self.pending_writes.remove(&request_key) {
            self.record_damage(now, file, bytes);
        }
    }

    pub fn record_hidden_damage(&mut self, file: FileName, bytes: Range<u64>) {
        self.hidden_pages.extend(get_pages(bytes).map(|page| (file, page)));
    }

    pub fn remove_hidden_damage(&mut self, file: FileName, replaced_bytes: Range<u64>) {
        let pages = get_pages(replaced_bytes);
        self.hidden_pages.retain(|(other, page)| *other != file || !pages.contains(page));
    }

    pub fn record_read_error(&mut self, now: Duration, file: FileName) {
        self.read_error_times.insert(file, now);
    }

    pub fn has_byte_damage(&self, since: Duration, file: FileName, bytes: Range<u64>) -> bool {
        get_pages(bytes)
            .map(|page| (file, page))
            .any(|key| self.damage_times.get(&key) >= Some(&since) || self.hidden_pages.contains(&key))
    }

    pub fn has_damage_before(&self, end_time: Duration) -> bool {
        self.damage_times.values().any(|time| *time <= end_time)
    }

    pub fn has_file_damage(&self, since: Duration, is_selected: impl Fn(FileName) -> bool) -> bool {
        self.damage_times.iter().any(|((file, _), time)| *time >= since && is_selected(*file))
    }

    pub fn has_read_error(&self, since: Duration, is_selected: impl Fn(FileName) -> bool) -> bool {
        self.read_error_times.iter().any(|(file, time)| *time >= since && is_selected(*file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_lost_write_from_its_completion_in_the_same_boot() {
        let (mut log, proof_time) = (DamageLog::default(), Duration::from_secs(1));
        log.record_pending_write((0, 7), FileName::Wal, 0..1);
        log.record_completion(proof_time, (1, 7));
        assert!(!log.has_byte_damage(proof_time, FileName::Wal, 0..1));
        log.record_completion(proof_time, (0, 7));
        assert!(log.has_byte_damage(proof_time, FileName::Wal, 0..1));
    }

    #[test]
    fn count_hidden_damage_at_any_time_until_its_page_is_replaced() {
        let (mut log, page_bytes) = (DamageLog::default(), PAGE_SIZE as u64);
        log.record_hidden_damage(FileName::Wal, 0..2 * page_bytes);
        log.remove_hidden_damage(FileName::Wal, page_bytes..u64::MAX);
        let has_damage =
            |page| log.has_byte_damage(Duration::MAX, FileName::Wal, page * page_bytes..page * page_bytes + 1);
        assert_eq!([0, 1].map(has_damage), [true, false]);
    }
}
