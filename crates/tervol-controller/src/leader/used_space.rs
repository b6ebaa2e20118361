//! The space that volumes and tenants use, counted for one replica.

use std::collections::BTreeMap;

use tervol_api::find_tenant_name;

use super::StatusReader;
use crate::VolumeRecord;

impl<'a> StatusReader<'a> {
    /// Returns `None` until a member has reported to this leader.
    pub(super) fn find_used_bytes(&self, record: &'a VolumeRecord) -> Option<u64> {
        let view = self.build_view(record);
        let space = view.find_space()?;
        // What a clone inherits counts for its parent. Any other volume inherits from its own earlier files.
        Some(if record.config.origin.is_none() { space.get_copy_bytes() } else { space.usage.get_referenced_bytes() })
    }

    /// Covers the same volumes as the quota, so also the deleted ones until they are purged. Omits a tenant while one of its
    /// volumes has no report, because a partial sum would look like freed space.
    pub fn sum_used_bytes_by_tenant(&self) -> BTreeMap<String, u64> {
        let names = self.state.iter_tenant_names();
        let mut sums = BTreeMap::from_iter(names.map(|name| (name, 0_u64)));
        let live_records = self.state.iter_tenant_names().flat_map(|name| self.state.iter_tenant_volumes(name));
        let deleted_items = self.state.iter_retained_items(0).filter(|item| item.snapshot.is_none());
        for record in live_records.chain(deleted_items.map(|item| item.record)) {
            let Some(tenant) = find_tenant_name(record.config.name.get_base_name()) else { continue };
            match self.find_used_bytes(record).or(record.config.is_new.then_some(0)) {
                Some(used_bytes) => _ = sums.entry(tenant).and_modify(|sum| *sum = sum.saturating_add(used_bytes)),
                None => _ = sums.remove(tenant),
            }
        }
        sums.into_iter().map(|(name, sum)| (name.to_owned(), sum)).collect()
    }
}
