//! Incremental, compressed and encrypted backups in an S3 bucket or a directory. Every function blocks.
//!
//! A [`Catalog`] lists the backups of some volumes, or of all. Each volume of a backup has a *root*, which names one *index* per *window* of 1 GiB.
//! An index names the *packs* that hold the window's blocks. Backups share unchanged indexes and packs, and no object is
//! ever modified. See `journal/backup-repository.md`.

mod cluster;
mod key;
mod location;
mod nbd;
mod repository;
pub mod workers;

pub use self::cluster::{BackupJob, MAX_VOLUME_COUNT};
pub use self::key::Key;
pub use self::nbd::NbdTarget;
pub use self::repository::catalog::{Backup, Base, Catalog, SnapshotIdentity, VolumeBackup, VolumeKey};
pub use self::repository::download::{RestoreTarget, Verification};
pub use self::repository::error::{RemovedBackup, UnreadableObject, WriteRefusal};
pub use self::repository::index::{BackupId, WINDOW_BYTES};
pub use self::repository::pack_check::PackCheck;
pub use self::repository::partitions::CatalogSet;
pub use self::repository::prune::{PruneRequest, PruneSummary};
pub use self::repository::retention::RetentionPolicy;
pub use self::repository::upload::{SnapshotSource, UploadOptions};
pub use self::repository::{DamagedObject, Repository, RepositoryFormat};

/// Passes `input` to every parser. Panics if a parsed value does not survive its encoding.
#[doc(hidden)]
pub fn fuzz_parsers(input: &[u8]) {
    fn check_round_trip<T: repository::Metadata + PartialEq + std::fmt::Debug>(input: &[u8]) {
        if let Ok(value) = T::parse_bytes(input) {
            assert_eq!(T::parse_bytes(&value.encode_bytes()).expect("an encoded value is valid"), value);
        }
    }
    check_round_trip::<Catalog>(input);
    check_round_trip::<repository::index::Root>(input);
    check_round_trip::<repository::index::Index>(input);
    _ = Key::parse_file(input);
    assert!(Key::from_secret([0; 32]).open_object("name", input.to_vec()).is_err());
    if let Some(entry) = str::from_utf8(input).ok().and_then(repository::names::NameEntry::parse_file_name) {
        assert_eq!(entry.format_file_name().as_bytes(), input);
    }
    if let Some(id) = str::from_utf8(input).ok().and_then(BackupId::from_object_name) {
        assert_eq!(BackupId::from_object_name(&format!("{id}.root")), Some(id));
    }
}
