//! Lists the volumes that match a query.

use rustc_hash::FxHashMap;
use tervol_protocol::{ServerId, VolumeId};

use super::StatusReader;
use crate::VolumeRecord;
use tervol_api::{ApiError, Health, LabelSelector, VolumePage, VolumeQuery};

impl StatusReader<'_> {
    /// Returns one page, and the number of matches on all pages.
    pub fn search_volumes(&self, query: &VolumeQuery) -> Result<(VolumePage, usize), ApiError> {
        let has_condition = query.search.is_some()
            || query.health.is_some()
            || query.snapshot.is_some()
            || query.label.is_some()
            || query.pool.is_some();
        let mut records: Vec<&VolumeRecord> = match &query.server {
            None if let Some(tenant) = self.tenant => self.state.iter_tenant_volumes(tenant).collect(),
            None if !has_condition => {
                return Ok((self.list_volumes(&query.after, query.limit), self.state.count_live_volumes()));
            }
            None => self.state.iter_volumes_after("").collect(),
            Some(name) => {
                let server = self.state.get_servers().get(&ServerId::from_name(name));
                let volume_ids = &server.ok_or_else(|| ApiError::UnknownServer { name: name.into() })?.load.volumes;
                volume_ids.iter().filter_map(|volume_id| self.state.find_live_volume(*volume_id)).collect()
            }
        };
        records.retain(|record| self.tenant.is_none_or(|tenant| record.is_owned_by(tenant)));
        if let Some(substring) = query.search.as_ref().map(|text| text.trim().to_ascii_lowercase()) {
            records.retain(|record| record.config.name.to_ascii_lowercase().contains(&substring));
        }
        if let Some(name) = &query.snapshot {
            records.retain(|record| record.registry.snapshots.iter().any(|snapshot| snapshot.name == *name));
        }
        if let Some(selector) = query.label.as_deref().map(LabelSelector::parse_text).transpose()? {
            records.retain(|record| selector.matches_labels(&record.config.labels));
        }
        records.retain(|record| query.pool.as_ref().is_none_or(|pool| record.config.pool == *pool));
        if let Some(expected) = query.health {
            let healths = self.collect_indexed_healths();
            records.retain(|record| *healths.get(&record.config.volume_id).unwrap_or(&Health::Healthy) == expected);
        }
        let match_count = records.len();
        records.retain(|record| *record.config.name > *query.after);
        records.sort_by_key(|record| &record.config.name);
        Ok((self.build_volume_page(records.into_iter(), query.limit), match_count))
    }

    /// A volume without an entry is healthy.
    fn collect_indexed_healths(&self) -> FxHashMap<VolumeId, Health> {
        self.leader.volumes.refresh_conditions(self.leader.observe_cluster(self.now, self.state));
        let mut healths = FxHashMap::default();
        for (condition, group) in &self.leader.volumes.get_conditions().groups {
            let health = if condition.is_incomplete { Health::Unavailable } else { condition.health.0 };
            healths.extend(group.volume_ids.iter().map(|volume_id| (*volume_id, health)));
        }
        healths
    }
}
