//! Format 2: groups across partitions, the index of names, damaged partitions, and the migration.

use super::*;

impl Fixture {
    /// Backs up volumes that all have `content`. Each is named after its ID.
    fn create_group_backup(&self, name: &str, volume_ids: &[u64], content: &Content) -> Result<Backup> {
        let mut snapshots = self.snapshots.lock().unwrap();
        let bases = Vec::from_iter((0..snapshots.len()).map(identify_snapshot));
        snapshots.push(content.clone());
        drop(snapshots);
        let volumes = Vec::from_iter(volume_ids.iter().map(|&volume_id| VolumeBackup {
            name: volume_id.to_string(),
            volume_id,
            size_bytes: WINDOW_BYTES,
            snapshot: identify_snapshot(bases.len()),
            ..Default::default()
        }));
        let backup = self.repository.start_backup(Some(name), 0, &volumes, &bases)?;
        let upload_volume = |volume: &VolumeBackup| {
            let base = volume.base.as_ref().map(|base| self.get_content(&base.snapshot));
            let source = Source { content, base: base.as_ref(), before_read: &|| Ok(()) };
            let options = UploadOptions { is_resumed: false, check: self.check };
            self.repository.upload_volume(backup.id, volume, &source, options, &ProgressBar::hidden())
        };
        self.repository.finish_backup(&backup, &backup.volumes.iter().map(upload_volume).collect::<Result<Vec<_>>>()?)
    }

    fn reopen_repository(&self) -> Result<Repository> {
        Repository::open(&self.directory.path().to_string_lossy(), Key::from_secret([1; 32]))
    }

    fn list_backup_entries(&self) -> Vec<PathBuf> {
        let mut paths = list_files(&self.directory.path().join("names"));
        paths.retain(|path| path.file_name().unwrap().to_str().unwrap().split('.').count() == 3);
        paths
    }
}

#[test]
fn share_objects_between_a_volume_and_its_groups() -> Result<()> {
    let (fixture, content) = (Fixture::create()?, build_content(0..10));
    let singles =
        [fixture.create_group_backup("a", &[2], &content)?, fixture.create_group_backup("b", &[1], &content)?];
    let group = fixture.create_group_backup("group", &[2, 1], &content)?;
    let base_ids = Vec::from_iter(group.volumes.iter().map(|volume| volume.base.as_ref().unwrap().backup_id));
    assert_eq!(base_ids, [singles[0].id, singles[1].id]);
    assert_eq!(fixture.prune_backups(0, &singles)?.remaining_count, 1);
    let later = fixture.create_group_backup("later", &[2], &content)?;
    assert_eq!(later.volumes[0].base.as_ref().unwrap().backup_id, group.id);
    assert!(fixture.repository.verify_backups(&[group, later], &ProgressBar::hidden())?.damage.is_empty());
    fixture.prune_backups(0, &fixture.list_backups()?)?;
    assert_eq!([fixture.list_data_files(), fixture.list_backup_entries()].concat(), Vec::<PathBuf>::new());
    Ok(())
}

#[test]
fn keep_names_unique_across_volumes() -> Result<()> {
    let fixture = Fixture::create()?;
    let first = fixture.create_group_backup("monday", &[1], &Content::new())?;
    let error = fixture.create_group_backup("monday", &[2], &Content::new()).unwrap_err();
    assert_eq!(error.to_string(), "backup \"monday\" already exists");
    fixture.prune_backups(0, &[first])?;
    let second = fixture.create_group_backup("monday", &[2], &Content::new())?;
    assert_eq!(fixture.repository.get_backup("monday")?, second);
    // Three clusters back up a volume of the same name in the same second.
    let start_backup = |cluster_id| {
        let volume = VolumeBackup { name: "db".into(), cluster_id, ..Default::default() };
        fixture.repository.start_backup(None, 0, &[volume], &[]).unwrap().name
    };
    let expected = ["db-19700101T000000Z", "db-19700101T000000Z-1", "db-19700101T000000Z-2"];
    assert_eq!([1, 2, 3].map(start_backup), expected);
    Ok(())
}

#[test]
fn find_a_backup_without_its_name_entry_and_repair_the_index() -> Result<()> {
    let fixture = Fixture::create()?;
    let removed = fixture.create_group_backup("removed", &[1], &Content::new())?;
    let stale_path = fixture.list_backup_entries().remove(0);
    fixture.prune_backups(0, &[removed])?;
    let backup = fixture.create_group_backup("kept", &[1], &Content::new())?;
    let expected_paths = fixture.list_backup_entries();
    fs::rename(&expected_paths[0], stale_path)?;
    assert_eq!(fixture.repository.get_backup("kept")?, backup);
    assert!(fixture.repository.get_backup("removed").unwrap_err().to_string().contains("does not exist"));
    fixture.prune_backups(0, &[])?;
    assert_eq!(fixture.list_backup_entries(), expected_paths);
    Ok(())
}

#[test]
fn report_a_lost_partition_and_keep_its_objects() -> Result<()> {
    let truncate_objects = |path: &Path| list_files(path).iter().try_for_each(|path| fs::write(path, ""));
    for damage_partition in [truncate_objects, |path: &Path| fs::remove_dir_all(path)] {
        let fixture = Fixture::create()?;
        let lost = fixture.create_group_backup("lost", &[1], &build_content(0..10))?;
        let kept_paths = fixture.list_data_files();
        fixture.create_group_backup("expired", &[2], &Content::new())?;
        let partition_name = format!("volumes/{}", lost.volumes[0].get_key());
        damage_partition(&fixture.directory.path().join(&partition_name))?;
        let latest = fixture.create_group_backup("latest", &[2], &Content::new())?;
        let summary = fixture.prune_backups(1, &[])?;
        assert_eq!(summary.removed_names, ["expired"]);
        assert!(summary.damage.unwrap().to_string().contains(&partition_name));
        assert!(format!("{:#}", fixture.repository.get_backup("lost").unwrap_err()).contains(&partition_name));
        let catalogs = fixture.repository.load_volume_catalogs(&["1".into()], None, [])?;
        assert!(catalogs.damage.unwrap().to_string().contains(&partition_name));
        assert!(kept_paths.iter().all(|path| path.exists()));
        assert_eq!(fixture.repository.load_all_catalogs()?.list_backups(), [latest]);
    }
    Ok(())
}

#[test]
fn keep_later_backups_from_a_prune_that_was_paused_before_the_migration() -> Result<()> {
    let (fixture, content) = (Fixture::create_in_format(RepositoryFormat::SingleCatalog)?, build_content(0..10));
    let protected = fixture.create_group_backup("single", &[3], &content)?;
    fixture.repository.set_restoring(&protected, 7, true)?;
    fixture.create_group_backup("first group", &[3, 2], &content)?;
    fixture.create_group_backup("second group", &[1, 2], &content)?;
    let incomplete = fixture.start_backup(4, &content)?;
    let old_catalog = fixture.repository.load_catalog(&[])?;
    assert!(fixture.repository.migrate_catalog(&ProgressBar::hidden())?);
    assert!(!fixture.repository.migrate_catalog(&ProgressBar::hidden())?);
    assert_eq!(fixture.list_backups()?, old_catalog.backups);
    assert_eq!(fixture.repository.load_all_catalogs()?.catalogs.len(), 2);
    assert!(fixture.repository.abort_migration().is_err());

    fixture.upload_backup(&incomplete, &|| Ok(()))?;
    fixture.create_group_backup("new volume", &[5], &content)?;
    assert!(fixture.create_group_backup("old volume", &[3], &content)?.volumes[0].base.is_some());
    assert_eq!(fixture.repository.delete_garbage(&old_catalog, None, &ProgressBar::hidden())?.0, 0);
    fixture.check_all_backups()
}

#[test]
fn return_to_format_1_after_a_failed_migration() -> Result<()> {
    let fixture = Fixture::create_in_format(RepositoryFormat::SingleCatalog)?;
    let backup = fixture.create_group_backup("first", &[1], &Content::new())?;
    // No object can be written under a file.
    fs::write(fixture.directory.path().join("names"), "")?;
    assert!(fixture.repository.migrate_catalog(&ProgressBar::hidden()).is_err());
    assert_eq!(fixture.repository.get_complete_backup("first")?, backup);
    assert!(fixture.repository.set_restoring(&backup, 7, true).unwrap_err().is::<WriteRefusal>());
    assert!(fixture.repository.abort_migration()? && !fixture.repository.abort_migration()?);
    let partition_directory = fixture.directory.path().join("volumes");
    assert!(!partition_directory.exists() || list_files(&partition_directory).is_empty());

    fixture.prune_backups(0, &[backup])?;
    fs::remove_dir_all(fixture.directory.path().join("data"))?;
    fs::remove_file(fixture.directory.path().join("names"))?;
    fixture.repository.migrate_catalog(&ProgressBar::hidden())?;
    assert_eq!(fixture.list_backups()?, [], "a partition of the aborted migration counts");
    Ok(())
}

/// Returns the object and the copy of the last version of the catalog in `directory`.
pub(crate) fn list_last_version_paths(directory: &Path) -> [PathBuf; 2] {
    ["catalog", "catalog-copy"].map(|prefix| {
        let paths = list_files(&directory.join(prefix)).into_iter().filter(|path| !path.ends_with("reserve"));
        paths.max().unwrap()
    })
}

/// The manual's remedy for a version whose two objects are damaged.
fn delete_last_version(directory: &Path) -> std::io::Result<()> {
    list_last_version_paths(directory).iter().try_for_each(fs::remove_file)
}

#[test]
fn keep_group_backups_after_the_loss_of_a_merged_partition() -> Result<()> {
    let truncate_objects = |path: &Path| list_files(path).iter().try_for_each(|path| fs::write(path, ""));
    for damage_partition in [delete_last_version, truncate_objects, |path: &Path| fs::remove_dir_all(path)] {
        for (format, is_index_repaired) in FORMATS.into_iter().flat_map(|format| [(format, false), (format, true)]) {
            let fixture = Fixture::create_in_format(format)?;
            let single = fixture.create_group_backup("single", &[2], &build_content(0..10))?;
            let group = fixture.create_group_backup("group", &[1, 2], &build_content(10..20))?;
            fixture.repository.migrate_catalog(&ProgressBar::hidden())?;
            if is_index_repaired {
                fs::remove_dir_all(fixture.directory.path().join("names"))?;
                fixture.prune_backups(0, &[])?;
            }
            damage_partition(&fixture.directory.path().join(format!("volumes/{}", single.volumes[0].get_key())))?;
            let later = fixture.create_group_backup("later", &[2], &build_content(20..30))?;
            assert!(fixture.prune_backups(9, &[])?.damage.is_none());
            let expected = [single, group, later];
            assert_eq!(fixture.repository.verify_backups(&expected, &ProgressBar::hidden())?.damage, [].into());
            assert_eq!(fixture.list_backups()?, expected);
        }
    }
    Ok(())
}

#[test]
fn lose_no_backup_with_the_last_version_of_the_root_or_of_a_migrated_partition() -> Result<()> {
    for format in FORMATS {
        let fixture = Fixture::create_in_format(format)?;
        let backup = fixture.create_group_backup("first", &[1], &Content::new())?;
        if fixture.repository.migrate_catalog(&ProgressBar::hidden())? {
            delete_last_version(&fixture.directory.path().join(format!("volumes/{}", backup.volumes[0].get_key())))?;
        }
        delete_last_version(fixture.directory.path())?;
        assert_eq!(fixture.reopen_repository()?.load_all_catalogs()?.list_backups(), [backup]);
    }
    Ok(())
}

/// No update replaces the root of format 2, or the partition of a deleted volume.
#[test]
fn repair_a_damaged_catalog_object_in_a_prune() -> Result<()> {
    let fixture = Fixture::create()?;
    let backup = fixture.create_group_backup("first", &[1], &Content::new())?;
    let root_directory = fixture.directory.path().to_owned();
    for directory in [root_directory.join(format!("volumes/{}", backup.volumes[0].get_key())), root_directory] {
        for path in list_last_version_paths(&directory).iter().cycle().take(3) {
            fs::write(path, "")?;
            assert_eq!(fixture.reopen_repository()?.get_backup("first")?, backup);
            fixture.prune_backups(0, &[])?;
        }
    }
    Ok(())
}

#[test]
fn refuse_a_name_that_two_backups_have() -> Result<()> {
    let fixture = Fixture::create()?;
    let first = fixture.create_group_backup("monday", &[1], &build_content(0..1))?;
    fs::remove_file(&fixture.list_backup_entries()[0])?;
    let second = fixture.create_group_backup("monday", &[2], &build_content(1..2))?;
    let qualified_name = format!("monday@{}", first.id);
    assert!(fixture.prune_backups(0, std::slice::from_ref(&first)).unwrap_err().to_string().contains(&qualified_name));
    fixture.prune_backups(0, &[])?;
    assert!(fixture.repository.get_backup("monday").unwrap_err().to_string().contains(&qualified_name));
    assert_eq!(fixture.repository.get_backup(&qualified_name)?, first);

    let group = fixture.create_group_backup("group", &[1, 2], &Content::new())?;
    fixture.prune_backups(0, &[Backup { name: qualified_name, ..first }])?;
    assert_eq!(fixture.list_backups()?, [second, group]);
    fixture.check_all_backups()
}

#[test]
fn keep_a_complete_backup_whose_duplicate_has_no_entry_in_a_large_repository() -> Result<()> {
    let fixture = Fixture::create()?;
    let start_backup = |name: &str, volume_id| {
        fixture.repository.start_backup(Some(name), 0, &[VolumeBackup { volume_id, ..Default::default() }], &[])
    };
    let incomplete = start_backup("monday", 1)?;
    fs::remove_file(&fixture.list_backup_entries()[0])?;
    let complete = fixture.create_group_backup("monday", &[2], &build_content(0..1))?;
    (3..=101).try_for_each(|volume_id| start_backup(&format!("other-{volume_id}"), volume_id).map(drop))?;
    let remove_backup = |repository: &Repository, name: &str| {
        let request = PruneRequest { backup_names: vec![name.into()], is_forced: true, ..Default::default() };
        repository.prune_backups(&request, &ProgressBar::hidden())
    };
    let message = remove_backup(&fixture.repository, "monday").unwrap_err().to_string();
    assert!(message.contains(&format!("monday@{}", complete.id)) && message.contains("--scan-catalogs"), "{message}");
    remove_backup(&fixture.reopen_repository()?.enable_catalog_scan(), &format!("monday@{}", incomplete.id))?;
    assert_eq!(fixture.repository.get_complete_backup("monday")?, complete);
    for name in ["other-3".into(), format!("monday@{}", complete.id)] {
        assert_eq!(remove_backup(&fixture.repository, &name)?.removed_names.len(), 1);
    }
    Ok(())
}

#[test]
fn keep_a_complete_backup_whose_duplicate_has_no_entry_in_an_unforced_prune() -> Result<()> {
    let fixture = Fixture::create()?;
    fixture.repository.start_backup(Some("monday"), 0, &[VolumeBackup { volume_id: 1, ..Default::default() }], &[])?;
    fs::remove_file(&fixture.list_backup_entries()[0])?;
    let complete = fixture.create_group_backup("monday", &[2], &build_content(0..1))?;
    let request = PruneRequest { backup_names: vec!["monday".into()], ..Default::default() };
    let message = fixture.repository.prune_backups(&request, &ProgressBar::hidden()).unwrap_err().to_string();
    assert!(message.contains(&format!("monday@{}", complete.id)), "{message}");
    assert_eq!(fixture.repository.get_complete_backup("monday")?, complete);
    Ok(())
}

#[test]
fn keep_a_complete_backup_whose_duplicate_has_no_entry_in_an_unforced_prune_of_a_large_repository() -> Result<()> {
    let fixture = Fixture::create()?;
    let start_backup = |name: &str, volume_id| {
        fixture.repository.start_backup(Some(name), 0, &[VolumeBackup { volume_id, ..Default::default() }], &[])
    };
    start_backup("monday", 1)?;
    fs::remove_file(&fixture.list_backup_entries()[0])?;
    let complete = fixture.create_group_backup("monday", &[2], &build_content(0..1))?;
    (3..=101).try_for_each(|volume_id| start_backup(&format!("other-{volume_id}"), volume_id).map(drop))?;
    let request = PruneRequest { backup_names: vec!["monday".into()], ..Default::default() };
    let result = fixture.repository.prune_backups(&request, &ProgressBar::hidden());
    let is_kept = fixture.list_backups()?.contains(&complete);
    tervol_known_issue::expect_known_failure("the complete backup was removed", || {
        anyhow::ensure!(result.is_err() && is_kept, "the complete backup was removed");
        Ok(())
    })
}

#[test]
fn list_no_backup_before_its_name_entry_exists() -> Result<()> {
    let fixture = Fixture::create()?;
    fixture.create_group_backup("monday", &[1], &Content::new())?;
    let entry_path = fixture.list_backup_entries().remove(0);
    fixture.prune_backups(0, &fixture.list_backups()?)?;
    // No object can be written under a file.
    let entry_directory = entry_path.parent().unwrap();
    _ = fs::remove_dir_all(entry_directory);
    fs::write(entry_directory, "")?;
    assert!(fixture.create_group_backup("monday", &[1], &Content::new()).is_err());
    assert_eq!(fixture.list_backups()?, []);
    Ok(())
}
