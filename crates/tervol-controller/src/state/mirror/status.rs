//! Mirrors in the API. `now_milliseconds` is the leader's wall clock, which has also stamped the records.

use std::ops::Bound;

use tervol_api::{
    MIRROR_LAG_MARGIN_SECONDS, MirrorPage, MirrorRole, MirrorStatus, MirrorSummary, MirroredVolume, find_tenant_name,
};

use super::MirrorRecord;
use crate::state::ClusterState;

const MAX_PAGE_SIZE: usize = 1000;
const MAX_LISTED_MIRROR_COUNT: usize = 200;

impl MirrorRecord {
    /// Returns `None` if no further round is expected.
    fn compute_lag_seconds(&self, now_milliseconds: u64) -> Option<u64> {
        let is_ended = self.is_split || matches!(self.role, MirrorRole::Demoted | MirrorRole::Promoted);
        (!is_ended).then(|| now_milliseconds.saturating_sub(self.round_unix_milliseconds) / 1000)
    }

    fn is_late(&self, now_milliseconds: u64) -> bool {
        let max_seconds = 2 * self.settings.interval_seconds + MIRROR_LAG_MARGIN_SECONDS;
        self.compute_lag_seconds(now_milliseconds).is_some_and(|seconds| seconds > max_seconds)
    }
}

impl ClusterState {
    pub fn describe_mirror(&self, name: &str, now_milliseconds: u64) -> Option<MirrorStatus> {
        let mirror = self.find_mirror(name)?;
        let compute_age = |milliseconds| now_milliseconds.saturating_sub(milliseconds) as f64 / 1000.0;
        let describe_volume = |&volume_id| {
            let volume = self.find_live_volume(volume_id);
            MirroredVolume {
                volume_id,
                name: volume.map(|volume| volume.config.name.to_string()),
                size_bytes: volume.map_or(0, |volume| volume.config.size_bytes),
                is_incomplete: volume.is_some_and(|volume| self.has_running_import(volume)),
                has_round_snapshot: volume.is_some_and(|volume| mirror.find_round_snapshot(volume).is_some()),
            }
        };
        Some(MirrorStatus {
            name: name.into(),
            mirror_id: mirror.mirror_id,
            generation: mirror.generation,
            revision: mirror.revision,
            role: mirror.role,
            is_split: mirror.is_split,
            is_forced: mirror.is_forced,
            peer_cluster_id: mirror.peer_cluster_id.clone(),
            settings: mirror.settings.clone(),
            volumes: mirror.volume_ids.iter().map(describe_volume).collect(),
            round: mirror.round.clone(),
            round_unix_milliseconds: mirror.round_unix_milliseconds,
            lag_seconds: compute_age(mirror.round_unix_milliseconds),
            is_late: mirror.is_late(now_milliseconds),
            open_round_idle_seconds: mirror
                .open_round
                .as_ref()
                .map(|round| compute_age(round.renewal_unix_milliseconds)),
            failure: mirror.failure.clone(),
        })
    }

    /// With `tenant`, lists only its mirrors.
    pub fn list_mirrors(&self, tenant: Option<&str>, after: &str, limit: usize, now_milliseconds: u64) -> MirrorPage {
        let names =
            self.mirrors.records.range::<str, _>((Bound::Excluded(after), Bound::Unbounded)).map(|(name, _)| name);
        let mut names = names.filter(|name| tenant.is_none() || find_tenant_name(name) == tenant);
        let page = names.by_ref().take(limit.clamp(1, MAX_PAGE_SIZE));
        let mirrors = Vec::from_iter(page.filter_map(|name| self.describe_mirror(name, now_milliseconds)));
        let next_after = names.next().and(mirrors.last()).map(|mirror| mirror.name.clone());
        MirrorPage { cluster_id: self.get_cluster_id().to_string(), mirrors, next_after }
    }

    pub fn summarize_mirrors(&self, now_milliseconds: u64) -> MirrorSummary {
        let mirrors = || self.mirrors.records.values();
        let late_mirrors = Vec::from_iter(mirrors().filter(|mirror| mirror.is_late(now_milliseconds)));
        let split_mirrors = Vec::from_iter(mirrors().filter(|mirror| mirror.is_split));
        let list_names = |mirrors: &[&MirrorRecord]| {
            mirrors.iter().take(MAX_LISTED_MIRROR_COUNT).map(|mirror| mirror.name.clone()).collect()
        };
        MirrorSummary {
            mirror_count: mirrors().len(),
            max_lag_seconds: mirrors()
                .filter_map(|mirror| mirror.compute_lag_seconds(now_milliseconds))
                .max()
                .unwrap_or(0),
            late_mirror_count: late_mirrors.len(),
            late_mirrors: list_names(&late_mirrors),
            split_mirror_count: split_mirrors.len(),
            split_mirrors: list_names(&split_mirrors),
        }
    }
}
