//! When injected faults have hit each page of one shard.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tervol_storage::{FileName, PAGE_SIZE};

/// An entry outlasts the repair of its page, because the store may have made the loss durable.
#[derive(Default)]
pub(crate) struct DamageLog {
    /// The last damage by file and page index.
    damage_times: BTreeMap<(FileName, u64), Duration>,
    read_error_times: BTreeMap<FileName, Duration>,
}

fn get_pages(bytes: Range<u64>) -> Range<u64> {
    bytes.start / PAGE_SIZE as u64..bytes.end.div_ceil(PAGE_SIZE as u64)
}

impl DamageLog {
    pub fn record_damage(&mut self, now: Duration, file: FileName, bytes: Range<u64>) {
        self.damage_times.extend(get_pages(bytes).map(|page| ((file, page), now)));
    }

    pub fn record_read_error(&mut self, now: Duration, file: FileName) {
        self.read_error_times.insert(file, now);
    }

    pub fn has_byte_damage(&self, since: Duration, file: FileName, bytes: Range<u64>) -> bool {
        get_pages(bytes).any(|page| self.damage_times.get(&(file, page)) >= Some(&since))
    }

    pub fn has_file_damage(&self, since: Duration, is_selected: impl Fn(FileName) -> bool) -> bool {
        self.damage_times.iter().any(|((file, _), time)| *time >= since && is_selected(*file))
    }

    pub fn has_read_error(&self, since: Duration, is_selected: impl Fn(FileName) -> bool) -> bool {
        self.read_error_times.iter().any(|(file, time)| *time >= since && is_selected(*file))
    }
}
