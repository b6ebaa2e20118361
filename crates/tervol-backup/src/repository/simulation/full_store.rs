//! A bucket that fills up at any step of a migration or a merge can still be pruned, without added capacity.

use super::*;
use crate::repository::partitions::Layout;
use crate::workers::run_store_workers;

const CAPACITY_STEP_BYTES: usize = 100;

/// Returns a bucket with three backups of each of two volumes, and `free_bytes`.
fn create_bucket(format: RepositoryFormat, free_bytes: u64) -> Result<ObservedStore> {
    let store = ObservedStore::default();
    let repository = open_client(&store);
    repository.create_root(format)?;
    for snapshot_id in 1..=6 {
        let volumes = [build_volume(snapshot_id % 2, snapshot_id)];
        upload_backup(&repository, &repository.start_backup(None, snapshot_id, &volumes, &[])?)?;
    }
    Ok(ObservedStore { capacity_bytes: Some(store.count_stored_bytes() + free_bytes), ..store })
}

#[test]
fn abort_a_migration_that_has_filled_the_bucket() -> Result<()> {
    for free_bytes in (0..).step_by(CAPACITY_STEP_BYTES) {
        let repository = open_client(&create_bucket(RepositoryFormat::SingleCatalog, free_bytes)?);
        let result = repository.migrate_catalog(&ProgressBar::hidden());
        if let Layout::SingleCatalog { .. } = repository.load_layout()? {
            repository.abort_migration().with_context(|| format!("free_bytes={free_bytes}"))?;
            assert!(matches!(repository.load_layout()?, Layout::SingleCatalog { is_frozen: false, .. }));
        }
        assert_eq!(check_invariants(&repository, &Mutex::default())?.len(), 6);
        if result.is_ok() {
            break;
        }
    }
    Ok(())
}

#[test]
fn prune_after_a_merge_that_has_filled_the_bucket() -> Result<()> {
    let policy = RetentionPolicy { last_count: 1, ..Default::default() };
    run_store_workers((0..3200).step_by(2 * CAPACITY_STEP_BYTES), |free_bytes| {
        let store = create_bucket(RepositoryFormat::Partitioned, free_bytes)?;
        let repository = open_client(&store);
        _ = start_backup(&repository, None, &[1, 0], 7);
        let backup_count = repository.load_all_catalogs()?.iter_backups().count();
        let summary = repository.prune_backups(&PruneRequest { policy, ..Default::default() }, &ProgressBar::hidden());
        let summary = summary.with_context(|| format!("free_bytes={free_bytes}"))?;
        assert_eq!((summary.removed_names.len(), summary.remaining_count), (4, backup_count - 4));
        let repository = open_client(&ObservedStore { capacity_bytes: None, ..store });
        upload_backup(&repository, &start_backup(&repository, None, &[1, 0], 8)?)?;
        assert_eq!(check_invariants(&repository, &Mutex::default())?.len(), 3);
        Ok(())
    })
}
