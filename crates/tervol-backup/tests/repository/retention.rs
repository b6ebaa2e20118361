//! Which backups a retention policy counts, and in which order.

use super::*;

impl Fixture {
    /// Adds a complete backup of an empty volume `db`.
    fn add_entry(&self, name: &str, [cluster_id, volume_id]: [u64; 2], snapshot_index: usize) -> Result<Backup> {
        self.finish_entry(&self.start_entry(name, [cluster_id, volume_id], snapshot_index)?)
    }

    fn finish_entry(&self, backup: &Backup) -> Result<Backup> {
        let source = Source { content: &Content::new(), base: None, before_read: &|| Ok(()) };
        let options = UploadOptions { is_resumed: false, check: self.check };
        self.repository.upload_volume(backup.id, &backup.volumes[0], &source, options, &ProgressBar::hidden())?;
        self.repository.finish_backup(backup, &[0])
    }

    /// Later snapshots get earlier times, as after a correction of the leader's clock.
    fn start_entry(&self, name: &str, [cluster_id, volume_id]: [u64; 2], snapshot_index: usize) -> Result<Backup> {
        let snapshot = identify_snapshot(snapshot_index);
        let volume = VolumeBackup { name: "db".into(), cluster_id, volume_id, snapshot, ..Default::default() };
        let bases = Vec::from_iter((0..snapshot_index).map(identify_snapshot));
        self.repository.start_backup(Some(name), 100 - snapshot_index as u64, &[volume], &bases)
    }

    /// Returns the backups that `request` removes with `--keep-last 1`.
    fn list_expired_names(&self, request: PruneRequest) -> Result<Vec<String>> {
        let policy = RetentionPolicy { last_count: 1, ..Default::default() };
        let request = PruneRequest { policy, is_dry_run: true, ..request };
        Ok(self.repository.prune_backups(&request, &ProgressBar::hidden())?.removed_names)
    }
}

#[test]
fn order_overlapping_backups_by_their_snapshots() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        let newer = fixture.start_entry("newer", [1, 1], 2)?;
        fixture.add_entry("older", [1, 1], 1)?;
        fixture.finish_entry(&newer)?;
        assert_eq!(fixture.list_expired_names(PruneRequest::default())?, ["older"]);
        assert_eq!(fixture.start_entry("next", [1, 1], 3)?.volumes[0].base.as_ref().unwrap().backup_id, newer.id);
        Ok(())
    })
}

#[test]
fn prune_volume_names_only_in_one_cluster() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        for (index, (name, cluster_id)) in [("a1", 1), ("a2", 1), ("b1", 2), ("b2", 2)].into_iter().enumerate() {
            fixture.add_entry(name, [cluster_id, 1], index)?;
        }
        let request = PruneRequest { volume_names: vec!["db".into()], ..Default::default() };
        assert!(fixture.list_expired_names(request.clone()).unwrap_err().to_string().contains("--cluster"));
        assert_eq!(fixture.list_expired_names(PruneRequest { cluster_id: Some(2), ..request })?, ["b1"]);
        Ok(())
    })
}

#[test]
fn count_neither_a_later_volume_of_the_same_name_nor_a_removed_backup() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        for (index, (name, volume_id)) in [("deleted", 1), ("first", 2), ("second", 2)].into_iter().enumerate() {
            fixture.add_entry(name, [1, volume_id], index)?;
        }
        assert_eq!(fixture.list_expired_names(PruneRequest::default())?, ["first"]);
        let request = PruneRequest { backup_names: vec!["second".into()], ..Default::default() };
        assert_eq!(fixture.list_expired_names(request)?, ["second"]);
        Ok(())
    })
}

#[test]
fn count_no_backup_with_a_missing_object() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        for extension in ["root", "index", "pack"] {
            let fixture = Fixture::create_in_format(format)?;
            let backups = (0..3).map(|index| fixture.create_backup(&build_content(index..index + 1)));
            let backups = backups.collect::<Result<Vec<_>>>()?;
            let is_lost = |path: &PathBuf| {
                path.extension().unwrap() == extension && path.to_string_lossy().contains(&backups[2].id.to_string())
            };
            fixture.list_data_files().into_iter().filter(is_lost).try_for_each(fs::remove_file)?;
            assert_eq!(fixture.prune_backups(1, &[])?.removed_names, [backups[0].name.clone()]);
            fixture.check_restore(&backups[1], &Target::default())?;
        }
        Ok(())
    })
}
