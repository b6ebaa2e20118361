//! The latest snapshot. It has a file of its own, so that writing it does not delay the log.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use tervol_protocol::compute_checksum;

use super::database::build_damage_error;
use super::format::TypeConfig;

pub(super) const FILE_NAME: &str = "controller.snapshot";
const TEMPORARY_FILE_NAME: &str = "controller.partial";

pub(super) type Snapshot = SnapshotOf<TypeConfig, Vec<u8>>;

/// The first line of the file. Serde cannot decode the integer keys of a flattened `meta`, so that is decoded separately.
#[derive(Serialize, Deserialize)]
struct Header {
    #[serde(flatten, skip_deserializing)]
    meta: SnapshotMetaOf<TypeConfig>,
    /// `None` in format 2.
    group_id: Option<u64>,
}

/// `read` and `save` block.
pub(super) struct SnapshotFile {
    directory: PathBuf,
    /// Files are resolved relative to it, because `directory` can come to name that of another controller.
    directory_handle: File,
    /// Serializes writers, so that a slow build cannot overwrite a newer snapshot that was installed meanwhile.
    write_lock: Mutex<()>,
    /// The index of the first log entry that the stored snapshot does not include.
    next_index: AtomicU64,
    /// The Raft group of every snapshot that is read or saved. Initially that of the stored one.
    pub group_id: Option<u64>,
}

pub(super) fn get_next_index(snapshot: &Snapshot) -> u64 {
    snapshot.meta.last_log_id.map_or(0, |log_id| log_id.index + 1)
}

impl SnapshotFile {
    pub fn open(directory: &Path) -> io::Result<(Self, Option<Snapshot>)> {
        let mut file = Self {
            directory: directory.into(),
            directory_handle: File::open(directory)?,
            write_lock: Mutex::default(),
            next_index: AtomicU64::new(0),
            group_id: None,
        };
        // The last process may have been killed between its rename and its flush, and the log is purged up to the snapshot.
        file.directory_handle.sync_all()?;
        let (snapshot, group_id) = file.read_with_group_id()?.unzip();
        file.group_id = group_id.flatten();
        file.next_index.store(snapshot.as_ref().map_or(0, get_next_index), Ordering::Release);
        Ok((file, snapshot))
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index.load(Ordering::Acquire)
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.directory_handle, name, flags | OFlags::CLOEXEC, Mode::from(0o666))?.into())
    }

    pub fn read(&self) -> io::Result<Option<Snapshot>> {
        let Some((snapshot, group_id)) = self.read_with_group_id()? else { return Ok(None) };
        validate_group_id(group_id, self.group_id).map(|()| Some(snapshot))
    }

    fn read_with_group_id(&self) -> io::Result<Option<(Snapshot, Option<u64>)>> {
        let path = self.directory.join(FILE_NAME);
        let is_expected = self.get_next_index() > 0;
        let mut bytes = Vec::new();
        match self.open_file(FILE_NAME, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound && !is_expected => return Ok(None),
            result => result?.read_to_end(&mut bytes)?,
        };
        match bytes.split_first_chunk() {
            Some((checksum, content)) if compute_checksum(content).to_le_bytes() == *checksum => {
                let (Header { group_id, .. }, _) = decode_with_header(content)?;
                decode_with_header(content).map(|(meta, snapshot)| Some((Snapshot { meta, snapshot }, group_id)))
            }
            _ => Err(io::Error::other(format!("path={path:?} fails its checksum"))),
        }
    }

    /// Replaces the file atomically, unless it holds a newer snapshot.
    pub fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let _guard = self.write_lock.lock().expect("no thread panics while it writes a snapshot");
        if get_next_index(snapshot) < self.get_next_index() {
            return Ok(());
        }
        let header = Header { meta: snapshot.meta.clone(), group_id: self.group_id };
        let content = encode_with_header(&header, &snapshot.snapshot)?;
        let mut file = self.open_file(TEMPORARY_FILE_NAME, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
        file.write_all(&compute_checksum(&content).to_le_bytes())?;
        file.write_all(&content)?;
        file.sync_all()?;
        rustix::fs::renameat(&self.directory_handle, TEMPORARY_FILE_NAME, &self.directory_handle, FILE_NAME)?;
        self.directory_handle.sync_all()?;
        self.next_index.store(get_next_index(snapshot), Ordering::Release);
        Ok(())
    }
}

pub(super) fn validate_group_id(group_id: Option<u64>, expected_group_id: Option<u64>) -> io::Result<()> {
    if group_id == expected_group_id {
        return Ok(());
    }
    Err(build_damage_error(format!(
        "{FILE_NAME} belongs to other controllers: group_id={group_id:?}, expected_group_id={expected_group_id:?}"
    )))
}

/// Returns one line of JSON, followed by `data`.
pub(super) fn encode_with_header(header: &impl serde::Serialize, data: &[u8]) -> io::Result<Vec<u8>> {
    Ok([&serde_json::to_vec(header)?, b"\n".as_slice(), data].concat())
}

pub(super) fn decode_with_header<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<(T, Vec<u8>)> {
    let header_length = bytes.iter().position(|byte| *byte == b'\n').ok_or(ErrorKind::UnexpectedEof)?;
    Ok((serde_json::from_slice(&bytes[..header_length])?, bytes[header_length + 1..].to_vec()))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn save_no_snapshot_in_a_new_directory_with_the_same_path() {
        let directory = tempfile::tempdir().unwrap();
        let (file, _) = SnapshotFile::open(directory.path()).unwrap();
        fs::remove_dir_all(directory.path()).unwrap();
        fs::create_dir(directory.path()).unwrap();
        let result = file.save(&Snapshot { meta: Default::default(), snapshot: vec![1] });
        assert_eq!(result.unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }

    #[test]
    fn refuse_snapshot_that_another_group_has_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let [file, other_file] = [1, 2].map(|group_id| {
            let (file, _) = SnapshotFile::open(directory.path()).unwrap();
            SnapshotFile { group_id: Some(group_id), ..file }
        });
        other_file.save(&Snapshot { meta: Default::default(), snapshot: vec![1] }).unwrap();
        assert_eq!(SnapshotFile::open(directory.path()).unwrap().0.group_id, Some(2));
        assert!(file.read().unwrap_err().to_string().contains("belongs to other controllers"));
    }

    /// procfs fails every flush.
    #[test]
    fn flush_directory_before_adopting_snapshot() {
        assert_eq!(
            SnapshotFile::open(Path::new("/proc/self")).err().map(|error| error.kind()),
            Some(ErrorKind::InvalidInput)
        );
    }

    #[test]
    fn refuse_damaged_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let (file, _) = SnapshotFile::open(directory.path()).unwrap();
        file.save(&Snapshot { meta: Default::default(), snapshot: vec![1, 2, 3] }).unwrap();
        assert_eq!(file.read().unwrap().unwrap().snapshot, [1, 2, 3]);
        let mut bytes = fs::read(directory.path().join(FILE_NAME)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
        assert!(file.read().unwrap_err().to_string().contains("fails its checksum"));
    }
}
