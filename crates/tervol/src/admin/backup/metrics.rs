//! The file of `tervol backup list --metrics-file`.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Result;
use tervol_backup::{CatalogSet, VolumeBackup, VolumeKey};

const METRIC_NAME: &str = "tervol_backup_timestamp_seconds";

pub struct MetricsFile<'a> {
    pub path: &'a Path,
}

/// Ordered by `snapshot_id`, because the clock may have been ahead at an earlier backup.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct BackupTime {
    snapshot_id: u64,
    unix_seconds: u64,
}

/// Yields the time of each volume of each backup, or the default for an incomplete one.
fn iter_times(catalogs: &CatalogSet) -> impl Iterator<Item = (&VolumeBackup, BackupTime)> {
    catalogs.iter_backups().flat_map(|backup| {
        backup.volumes.iter().map(|volume| {
            let time = BackupTime { snapshot_id: volume.snapshot.snapshot_id, unix_seconds: backup.unix_seconds };
            (volume, if backup.is_complete { time } else { BackupTime::default() })
        })
    })
}

impl MetricsFile<'_> {
    /// Writes one sample for each cluster's volume name in `catalogs`.
    pub fn write_all_volumes(&self, catalogs: &CatalogSet) -> Result<()> {
        let mut times = BTreeMap::new();
        for (volume, time) in iter_times(catalogs) {
            let last_time = times.entry((volume.cluster_id, &volume.name)).or_default();
            *last_time = time.max(*last_time);
        }
        self.write_samples(
            times
                .iter()
                .map(|((cluster, name), time)| self.format_sample(Some((catalogs, *cluster)), name, time.unix_seconds)),
        )
    }

    /// Writes one sample for each of `volumes`. If `catalogs` or a volume's key is unknown, that is its previous sample,
    /// which then ages, or else 0.
    pub fn write_volumes(
        &self,
        catalogs: Option<&CatalogSet>,
        volumes: &BTreeMap<&str, Option<VolumeKey>>,
    ) -> Result<()> {
        let previous_text = std::fs::read_to_string(self.path).unwrap_or_default();
        let build_sample = |(name, key): (&&str, &Option<VolumeKey>)| {
            let Some((catalogs, key)) = catalogs.zip(*key) else {
                let label = format!(",volume={name:?}}} ");
                let mut lines =
                    previous_text.lines().filter(|line| line.contains(",cluster=") && line.contains(&label));
                return lines.next().map_or_else(|| self.format_sample(None, name, 0), |line| format!("{line}\n"));
            };
            let times = iter_times(catalogs).filter(|(volume, _)| volume.get_key() == key);
            self.format_sample(
                Some((catalogs, key.cluster_id)),
                name,
                times.map(|(_, time)| time).max().unwrap_or_default().unix_seconds,
            )
        };
        self.write_samples(volumes.iter().map(build_sample))
    }

    /// `source` has the cluster's ID. The collector refuses a series that two files contain, so each has the label `file`.
    fn format_sample(&self, source: Option<(&CatalogSet, u64)>, volume: &str, time: u64) -> String {
        let file = self.path.file_stem().unwrap_or_default().to_string_lossy();
        let (repository, cluster) = source
            .map(|(catalogs, cluster_id)| (format!("{:08x}", catalogs.repository_id), cluster_id.to_string()))
            .unwrap_or_default();
        format!(
            "{METRIC_NAME}{{file={file:?},repository={repository:?},cluster={cluster:?},volume={volume:?}}} {time}\n"
        )
    }

    fn write_samples(&self, samples: impl Iterator<Item = String>) -> Result<()> {
        let header =
            format!("# HELP {METRIC_NAME} Time of the latest complete backup, or 0\n# TYPE {METRIC_NAME} gauge\n");
        crate::files::replace_file(
            &std::path::absolute(self.path)?,
            &String::from_iter([header].into_iter().chain(samples)),
        )?;
        Ok(std::fs::set_permissions(self.path, PermissionsExt::from_mode(0o644))?)
    }
}

#[cfg(test)]
mod tests {
    use tervol_backup::{Key, Repository, RepositoryFormat, SnapshotIdentity};

    use super::*;

    #[test]
    fn report_time_of_latest_snapshot_although_an_earlier_one_is_future_dated() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let repository =
            Repository::create(&directory.path().to_string_lossy(), RepositoryFormat::Partitioned, || {
                Ok(Key::from_secret([1; 32]))
            })?;
        for (snapshot_id, unix_seconds) in [(1, 9000), (2, 100)] {
            let snapshot = SnapshotIdentity { snapshot_id, ..Default::default() };
            let volume = VolumeBackup { volume_id: snapshot_id, snapshot, ..Default::default() };
            repository.start_backup(None, unix_seconds, &[volume], &[])?;
        }
        let mut catalogs = repository.load_all_catalogs()?;
        catalogs
            .catalogs
            .iter_mut()
            .flat_map(|catalog| &mut catalog.backups)
            .for_each(|backup| backup.is_complete = true);
        let path = directory.path().join("backup.prom");
        MetricsFile { path: &path }.write_all_volumes(&catalogs)?;
        let text = std::fs::read_to_string(path)?;
        assert!(text.ends_with("} 100\n"), "text={text}");
        Ok(())
    }
}
