//! A file that passes state to the gateway's next process, also after a crash. Its methods block.
//!
//! A file beside the NBD socket is valid only during the kernel boot that wrote it. It is flushed only if the gateway cannot
//! detect a reboot.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use minicbor::{Decode, Encode};
use tervol_protocol::compute_checksum;
use tervol_protocol::encoding::{decode_tagged, encode_tagged};

use super::processes::{find_verified_boot_id, is_other_boot};

/// The file's first byte. The kernel's boot ID and the state follow in the tagged encoding, and then the CRC32C of all that.
const FORMAT_VERSION: u8 = 2;

pub(super) struct StateFile {
    path: PathBuf,
    is_durable: bool,
    /// The file's content, or empty if that is unknown.
    saved_bytes: Mutex<Vec<u8>>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot write path={path:?}: {error}")]
pub(super) struct SaveError {
    path: PathBuf,
    error: io::Error,
}

impl StateFile {
    pub fn new(socket_path: &Path, extension: &str) -> Self {
        Self {
            path: socket_path.with_added_extension(extension),
            is_durable: find_verified_boot_id().is_none(),
            saved_bytes: Mutex::default(),
        }
    }

    /// Returns a file that is flushed, and valid after a reboot.
    pub fn create_durable(path: PathBuf) -> Self {
        Self { path, is_durable: true, saved_bytes: Mutex::default() }
    }

    /// Returns `None` unless the file has a valid state.
    pub fn load_state<T: for<'b> Decode<'b, ()>>(&self) -> Option<T> {
        let read_state = || -> Result<_, Box<dyn std::error::Error>> {
            let bytes = match fs::read(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let (bytes, checksum) = bytes.split_last_chunk().ok_or("it has no checksum")?;
            if compute_checksum(bytes) != u32::from_le_bytes(*checksum) {
                return Err("its checksum is wrong".into());
            }
            let (&version, remainder) = bytes.split_first().ok_or("it has no format version")?;
            if version != FORMAT_VERSION {
                return Err(format!("format_version={version} is not {FORMAT_VERSION}").into());
            }
            let (kernel_boot_id, state) = decode_tagged(remainder)?;
            Ok((self.is_durable || !is_other_boot(kernel_boot_id)).then_some(state))
        };
        // A power loss can leave any content.
        read_state().inspect_err(|error| tracing::warn!(path = ?self.path, %error, "ignoring a state file")).ok()?
    }

    /// Replaces the file atomically. Concurrent calls save their states in the order in which they have built them.
    pub fn save_state<T: Encode<()>>(&self, build_state: impl FnOnce() -> T) -> Result<(), SaveError> {
        let mut saved_bytes = self.saved_bytes.lock().expect("no holder of the lock panics");
        let mut bytes = [vec![FORMAT_VERSION], encode_tagged(&(find_verified_boot_id(), build_state()))].concat();
        bytes.extend(compute_checksum(&bytes).to_le_bytes());
        if bytes != *saved_bytes {
            saved_bytes.clear();
            self.replace_file(&bytes).map_err(|error| SaveError { path: self.path.clone(), error })?;
            *saved_bytes = bytes;
        }
        Ok(())
    }

    fn replace_file(&self, bytes: &[u8]) -> io::Result<()> {
        // The name is constant, so that crashes leave at most one such file.
        let temporary_path = self.path.with_added_extension("new");
        let _ = fs::remove_file(&temporary_path);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        file.write_all(bytes)?;
        if !self.is_durable {
            return fs::rename(temporary_path, &self.path);
        }
        file.sync_all()?;
        fs::rename(temporary_path, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_only_intact_state_of_this_kernel_boot() {
        let directory = tempfile::tempdir().unwrap();
        let file = StateFile::new(&directory.path().join("nbd.sock"), "test");
        assert_eq!(file.load_state::<u64>(), None);
        file.save_state(|| 7u64).unwrap();
        assert_eq!(file.load_state(), Some(7u64));
        let mut bytes_of_other_boot = vec![2, 0x82, 1, 7];
        bytes_of_other_boot.extend(compute_checksum(&bytes_of_other_boot).to_le_bytes());
        let durable_file = StateFile::create_durable(directory.path().join("durable"));
        fs::write(&durable_file.path, &bytes_of_other_boot).unwrap();
        assert_eq!(durable_file.load_state(), Some(7u64));
        let mut damaged_bytes = fs::read(&file.path).unwrap();
        *damaged_bytes.iter_mut().nth_back(size_of::<u32>()).unwrap() ^= 1;
        for bytes in [Vec::new(), bytes_of_other_boot, damaged_bytes] {
            fs::write(&file.path, bytes).unwrap();
            assert_eq!(file.load_state::<u64>(), None);
        }
    }
}
