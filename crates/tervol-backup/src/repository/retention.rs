//! Selects the backups that a retention policy keeps.

use std::collections::{BTreeMap, BTreeSet};

use chrono::{DateTime, Datelike, Utc};

use crate::repository::catalog::Backup;
use crate::repository::index::BackupId;

/// Keeps the latest `last_count` backups, and the latest one of each of that many days, ISO weeks and months in UTC. A
/// period without a backup does not count, so nothing expires while backups fail.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RetentionPolicy {
    pub last_count: usize,
    pub daily_count: usize,
    pub weekly_count: usize,
    pub monthly_count: usize,
}

impl RetentionPolicy {
    /// Treats each series separately. `backups` are in the catalog's order. The default policy keeps all.
    pub(crate) fn list_expired<'a>(&self, backups: impl Iterator<Item = &'a Backup>) -> BTreeSet<BackupId> {
        let mut series = BTreeMap::<_, Vec<_>>::new();
        for backup in backups.filter(|backup| backup.is_complete && *self != Self::default()) {
            series.entry(backup.build_series()).or_default().push(backup);
        }
        let limits = [self.daily_count, self.weekly_count, self.monthly_count];
        let mut expired_ids = BTreeSet::new();
        for backups in series.values() {
            let mut kept_periods = limits.map(|_| BTreeSet::new());
            for (index, backup) in backups.iter().rev().enumerate() {
                let time = DateTime::<Utc>::from_timestamp(backup.unix_seconds as i64, 0).unwrap_or_default();
                let week = time.iso_week();
                let periods = [(time.year(), time.ordinal()), (week.year(), week.week()), (time.year(), time.month())];
                let mut is_kept = index < self.last_count;
                for ((kept, limit), period) in kept_periods.iter_mut().zip(limits).zip(periods) {
                    is_kept |= kept.len() < limit && kept.insert(period);
                }
                expired_ids.extend((!is_kept).then_some(backup.id));
            }
        }
        expired_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VolumeBackup;

    /// Backup 0 is from Thursday, 1 January 1970, and one follows every 12 hours. Only backup 3 is of another volume.
    #[test]
    fn keep_the_latest_backup_of_each_period_and_series() {
        let build_backup = |index: u64| Backup {
            id: BackupId { catalog_version: index, nonce: 0 },
            name: index.to_string(),
            unix_seconds: index * 43_200,
            is_complete: index != 139,
            volumes: vec![VolumeBackup { name: (index == 3).to_string(), ..VolumeBackup::default() }],
            restore_tokens: Vec::new(),
        };
        let backups: Vec<_> = (0..140).map(build_backup).collect();
        let list_kept = |policy: RetentionPolicy| {
            let expired_ids = policy.list_expired(backups.iter());
            Vec::from_iter((0..140).filter(|index| !expired_ids.contains(&backups[*index].id)))
        };
        assert_eq!(list_kept(RetentionPolicy::default()).len(), 140);
        assert_eq!(list_kept(RetentionPolicy { last_count: 2, ..Default::default() }), [3, 137, 138, 139]);
        let policy = RetentionPolicy { last_count: 0, daily_count: 3, weekly_count: 3, monthly_count: 3 };
        assert_eq!(list_kept(policy), [3, 61, 117, 119, 133, 135, 137, 138, 139]);
    }
}
