//! File operations that several commands share.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

pub const CLUSTER_STATE_FILE: &str = "cluster.json";

/// Returns whether `cluster up` or `demo` has created a cluster in `directory`.
pub fn is_cluster_directory(directory: &Path) -> bool {
    directory.join(CLUSTER_STATE_FILE).exists()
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
