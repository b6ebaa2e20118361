//! Missing, damaged and unreadable objects, and a directory that changes under its path.

use super::*;

impl Fixture {
    fn list_objects(&self, extension: &str) -> Vec<PathBuf> {
        let mut paths = self.list_data_files();
        paths.retain(|path| path.extension().is_some_and(|other| other == extension));
        paths.sort();
        paths
    }
}

fn flip_bit(path: &Path) -> std::io::Result<()> {
    let mut bytes = fs::read(path)?;
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes)
}

fn remove_object(path: &Path) -> std::io::Result<()> {
    fs::remove_file(path)
}

/// Opening a socket fails with ENXIO, also for root.
fn make_unreadable(path: &Path) -> std::io::Result<()> {
    let socket_path = path.ancestors().nth(4).unwrap().join("socket");
    std::os::unix::net::UnixListener::bind(&socket_path)?;
    fs::rename(socket_path, path)
}

/// Has data in windows 0 and 1.
fn build_two_windows() -> Content {
    build_content(WINDOW_BLOCK_COUNT - 10..WINDOW_BLOCK_COUNT + 10)
}

#[test]
fn store_inherited_data_again_in_changed_and_unchanged_windows() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let cases = [
            (PackCheck::Content, flip_bit as fn(&Path) -> _),
            (PackCheck::Content, remove_object),
            (PackCheck::Content, make_unreadable),
            (PackCheck::Existence, remove_object),
        ];
        for (check, damage_object) in cases {
            for extension in ["pack", "index"] {
                let (fixture, mut content) =
                    (Fixture { check, ..Fixture::create_in_format(format)? }, build_two_windows());
                fixture.create_backup(&content)?;
                fixture.list_objects(extension).iter().try_for_each(|path| damage_object(path))?;
                content.insert(0, 1);
                fixture.check_restore(&fixture.create_backup(&content)?, &Target::default())?;
            }
        }
        Ok(())
    })
}

#[test]
fn confirm_no_backup_whose_own_pack_has_disappeared() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        let backup = fixture.start_backup(0, &build_two_windows())?;
        // The first of the two windows to be read is finished while the second waits.
        let read_count = AtomicUsize::new(0);
        let result = fixture.upload_backup(&backup, &|| {
            if read_count.fetch_add(1, Ordering::Relaxed) == 1 {
                while fixture.list_objects("index").is_empty() {
                    std::thread::yield_now();
                }
                fs::remove_file(&fixture.list_objects("pack")[0])?;
            }
            Ok(())
        });
        assert!(result.unwrap_err().is::<DamagedObject>());
        Ok(())
    })
}

#[test]
fn confirm_no_resumed_backup_whose_earlier_attempt_is_damaged() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        for removed_extensions in [&[][..], &["root"], &["root", "index"]] {
            let fixture = Fixture::create_in_format(format)?;
            let backup = fixture.create_backup(&build_content(0..10))?;
            flip_bit(&fixture.list_objects("pack")[0])?;
            removed_extensions
                .iter()
                .flat_map(|extension| fixture.list_objects(extension))
                .try_for_each(fs::remove_file)?;
            match fixture.upload_backup(&backup, &|| Ok(())) {
                Ok(backup) => fixture.check_restore(&backup, &Target::default())?,
                Err(error) => assert!(error.is::<DamagedObject>() && !removed_extensions.contains(&"index")),
            }
        }
        Ok(())
    })
}

#[test]
fn write_to_the_opened_directory_after_its_path_has_changed() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        let (path, moved_path) = (fixture.directory.path(), fixture.directory.path().with_extension("moved"));
        fixture.create_backup(&build_content(0..1))?;
        let backup = fixture.start_backup(0, &build_content(0..10))?;
        fs::rename(path, &moved_path)?;
        let result = fixture.upload_backup(&backup, &|| Ok(()));
        let is_recreated = fs::remove_dir_all(path).is_ok();
        fs::rename(&moved_path, path)?;
        assert!(!is_recreated, "objects were written outside the repository");
        fixture.check_restore(&result?, &Target::default())
    })
}

#[test]
fn keep_the_last_backup_after_the_loss_of_one_catalog_object() -> Result<()> {
    for damage_object in [flip_bit, remove_object] {
        for (format, prefix) in FORMATS.into_iter().flat_map(|format| [(format, "catalog"), (format, "catalog-copy")]) {
            let fixture = Fixture::create_in_format(format)?;
            let backup = fixture.create_backup(&build_content(0..10))?;
            let catalog = fixture.repository.load_catalog(&backup.list_keys())?;
            let mut directory = fixture.directory.path().to_owned();
            if format == RepositoryFormat::Partitioned {
                damage_object(&partitions::list_last_version_paths(&directory)[usize::from(prefix != "catalog")])?;
                Repository::open(&directory.to_string_lossy(), Key::from_secret([1; 32]))?;
                directory.push(format!("volumes/{}", backup.volumes[0].get_key()));
            }
            damage_object(&directory.join(format!("{prefix}/{:012}", catalog.version)))?;
            assert_eq!(fixture.repository.load_catalog(&backup.list_keys())?, catalog);
            fixture.create_backup(&build_content(0..11))?;
            assert_eq!(fixture.prune_backups(2, &[])?.remaining_count, 2);
            fixture.check_restore(&backup, &Target::default())?;
        }
    }
    Ok(())
}

#[test]
fn name_every_damaged_or_unreadable_object_and_verify_the_other_backups() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        let damaged_backup = fixture.create_backup(&build_content(0..3 * 2048))?;
        let paths = fixture.list_objects("pack");
        let intact_backup = fixture.upload_backup(&fixture.start_backup(1, &build_content(0..1))?, &|| Ok(()))?;
        for (damage_object, path) in [flip_bit, remove_object, make_unreadable].into_iter().zip(&paths) {
            damage_object(path)?;
        }
        let backups = [damaged_backup, intact_backup];
        let damage = fixture.repository.verify_backups(&backups, &ProgressBar::hidden())?.damage;
        assert_eq!(Vec::from_iter(damage.keys()), [&backups[0].id]);
        for name in paths.iter().map(|path| path.file_name().unwrap().to_str().unwrap()) {
            assert!(damage[&backups[0].id].iter().any(|message| message.contains(name)), "name={name}");
        }
        Ok(())
    })
}

#[test]
fn keep_the_packs_of_an_unreadable_index_and_prune_the_other_volumes() -> Result<()> {
    FORMATS.into_iter().try_for_each(|format| {
        let fixture = Fixture::create_in_format(format)?;
        let backup = fixture.create_backup(&build_content(0..10))?;
        let kept_paths = fixture.list_objects("pack");
        make_unreadable(&fixture.list_objects("index")[0])?;
        let other_backup = fixture.upload_backup(&fixture.start_backup(1, &build_content(0..1))?, &|| Ok(()))?;
        assert!(fixture.prune_backups(9, &[other_backup])?.damage.unwrap().is::<UnreadableObject>());
        assert_eq!(fixture.list_objects("pack"), kept_paths);
        assert!(!fixture.check_restore(&backup, &Target::default()).unwrap_err().is::<DamagedObject>());
        Ok(())
    })
}
