//! File operations that several commands share.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub const CLUSTER_STATE_FILE: &str = "cluster.json";

/// Returns whether `cluster up` or `demo` has created a cluster in `directory`.
pub fn is_cluster_directory(directory: &Path) -> bool {
    directory.join(CLUSTER_STATE_FILE).exists()
}

/// Returns where a process without a data directory stores revocations: beside its credentials, or in the user's XDG
/// state directory if that one is not writable.
pub fn select_revocation_directory(credentials_path: &Path) -> PathBuf {
    let directory = credentials_path.with_file_name(".");
    if credentials_path.is_file() && rustix::fs::access(&directory, rustix::fs::Access::WRITE_OK).is_ok() {
        return directory;
    }
    let state_home = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state_home = state_home.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    (state_home.map(|path| path.join("tervol")))
        .filter(|path| tervol_storage::create_durable_directory(path).is_ok())
        .unwrap_or(directory)
}

/// Atomic, because other commands and scripts read these files at any time.
pub fn replace_file(path: &Path, text: &str) -> Result<()> {
    let write_file = || -> Result<()> {
        if fs::read(path).is_ok_and(|existing| existing == text.as_bytes()) {
            return Ok(());
        }
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("the path has no parent")?)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        Ok(file.persist(path).map(drop)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
